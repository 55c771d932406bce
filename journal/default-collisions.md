# Collisions in the default features

## Problem

A missing `hour` shared the parameter of 23. Encoding the usual code lists showed many more, which
the standard workload hides because its codes are small integers:

| Field | Shared one parameter |
| --- | --- |
| The four numeric fields | Missing and the first bucket |
| `avs_result` | `Y` (match), `U` and `E`; `N` (no match), `Z`, `R` and `F`; `X` and missing |
| `cvv_result` | `M` (match) and `U`; `P` and `X` |
| `entry_mode` | `chip` and `ecommerce`; `07` and `91`; `manual` and missing |
| `card_product` | `gold`, `signature` and `prepaid` |
| `device_type` | `mobile`, `ios` and missing |

## Options

| Option | Verdict |
| --- | --- |
| One more parameter for `hour` | Any text can still land on the last parameter. |
| A new encoding version that reserves it | The same effect as the last option, but with two versions of every rule to keep. |
| A declared vocabulary per field | Removes all collisions of listed values. It needs a lookup in the native encoder, and the default would still have to guess the lists. Not built. |
| A flag that reserves the last parameter, and sizes searched for the usual lists | Chosen. |

A specification without the flag has the same hash and mapping as before, and every alliance file
contains its specification, so existing alliances do not change. They also keep their collisions:
features are fixed for the life of an alliance.

The 67 new parameters come from `mcc` (509 to 442), so the total is still 20,000 and the hashed
fields are unchanged. Of 50 common merchant categories, none collide at the new size, and some did at
the old. The code lists were written by a model from memory, not taken from a card network's manual.

| `meshwell simulate --members 24 --rounds 1500`, gain share of the worst 1% | Seed 5 | Seed 6 |
| --- | --- | --- |
| Previous default | 0.823 | 0.782 |
| New default | 0.827 | 0.789 |

## What stays open

Text outside those lists, regions and countries can still collide: 50 two-letter states cannot be
expected to hash into 65 parameters without. `meshwell data check` shows it. In `merchant_id` and the
crosses, a missing value is hashed like any other.

## Declared codes, and a message for the rest

Searched sizes protected only the lists that were searched. `match` and `mismatch` shared a parameter of `avs_result`, as did `ecommerce` and
`atm`, and 34 of 51 states. Nothing said so.

| Option | Verdict |
| --- | --- |
| Closed `codes` in the default | Rejected. A processor's new code would fail a live score, and regions cannot be listed for every country. |
| Larger hashed fields | Rejected. It makes a collision rarer, and leaves it silent. |
| `codes` with a `size`: declared values have their own parameters, and others share the rest | Chosen. The combination was invalid before, so no existing specification changes its hash or mapping. |

`merchant_id` shrinks from 14,671 to 14,015 parameters, so that the default has 20,000. The benchmark keeps
its specification. The lists were written from memory, and then compared with processors' public tables of entry modes, address and
card verification results, and with Visa's table of product ids. The merchant categories were not compared.

The first lists had only two-digit entry modes, but ISO 8583 sends three digits, and Visa four. With 37 other parameters, 051 (chip) shared one
with 902 (swipe), and 071 with 811. Making every long spelling equal to its mode would have been wrong: a number loses its leading zeros, so 010
(keyed) is 10 (card on file), and with 100 as a spelling of 10 one member's keyed and card-on-file rows would merge, without a message. The
three-digit spellings of 10, 90 and 91 therefore have their own entries, and numbers below 50 stay distinct. A member that sent 010 still
shared a parameter with another member's 10. The format `entry_mode` now reads the zero, for that field only: a general rule would have separated `0742` from 742, and changed existing specifications.

For what can still collide, the encoder records two codes per parameter of each small field. That is exact, and costs one comparison per value.
Deferring each new value to Python would have given its text, but would have sent every integer through the table of known values, and put text
from rows in the status. The status therefore names only standard codes and short integers, and the importer, which has the cells, names all.

## One bucket for a float32

The importer read a float32 as its shortest decimal, and the client and the scorer widened its binary value. At an edge of 19.99 a row trained one
bucket and scored another. All paths now use the decimal, which is also what a CSV export of the column has. The binary value everywhere would have
changed the fingerprints of rows that the importer had sent. `tests/features/test_one_bucket.py` compares the containers of NumPy, pandas and Arrow.
