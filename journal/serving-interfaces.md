# OpenAPI, ONNX, secrets and hosting

## OpenAPI

A document that is wholly written by hand drifts from the server, and a framework that derives one would replace the HTTP layer. So paths, query names and tokens come from the
routes, the status and the receipt from their types, and only the rest from `openapi.toml`. A route without an entry fails the test, which also calls every operation with each token and each listed value,
and refuses a property that the document lacks.

## ONNX inputs

| Option | Verdict |
| --- | --- |
| Parameter indexes | The caller would port the whole encoder: buckets, tables of codes and crosses. |
| Strings | ONNX has no operator from text to bytes, so merchants cannot be hashed. |
| Padded bytes, hashed in a loop | Not built. It still leaves Unicode to the caller. |
| **One 64-bit code per category** | The caller has one short function. The tables are generated from the learner's own rules. |

A graph cannot raise, so a refused value gives NaN, and never another value's score. The test compares every column's spellings and 500 mixed rows in four specifications, to a relative 1e-9.
`onnx` takes 21 MB and brings protobuf, so it is optional.

## Encrypted backups

The format is age, through pyrage. It has public keys, so the learner's host holds no key that decrypts, and `age` with `tar` reads a backup without Meshwell.

- pyrage 1.4.0 returns without an error when its last buffered write fails: with a writer that always raised, 10 bytes were "encrypted". A full disk would leave a truncated backup that looks complete.
  The ciphertext therefore passes through a pipe, and Python writes the file.
- A plain backup is staged beside its destination. For an encrypted one, that would put the rows on the untrusted volume, so it is staged in the data directory.
- Anyone with the public key can create an archive, so decryption accepts only regular files with a backup's names. An archive is not signed.

## Tokens

`[tokens]` may refer to a file or a variable. The references are read only by what uses the API, so `backup`, `restore` and `alliance apply` need no secret.

## Hosting

One process for many members would save memory, but one defect would expose or stop all of them. systemd already supervises processes, so `meshwell host` only creates members and calls it.
The members share one user. Mount namespaces hide their files from each other, and a learner denies `ptrace`.

**Not tested:** the template under a running systemd, and the image in a container engine. The tests check the template with `systemd-analyze` and run its command through a stand-in,
and they run the image's command in user and mount namespaces with a read-only root.
