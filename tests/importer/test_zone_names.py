"""A time may end with the IANA name of its zone."""

from datetime import datetime
from zoneinfo import ZoneInfo, available_timezones

import pyarrow
import pytest

from meshwell.importer.times import parse_times


@pytest.mark.parametrize("time_format", ["%F %T.000", "%F %I:%M:%S %p"])
@pytest.mark.parametrize("hour", [9, 14])
def test_every_regional_zone_name_is_read(time_format, hour):
    names = sorted(x for x in available_timezones() if "/" in x and not x.startswith("Etc/"))
    times = [datetime(2026, 12, 1, hour, 35, 3, tzinfo=ZoneInfo(name)) for name in names]
    parsed = parse_times(
        pyarrow.array([f"{x:{time_format}} {x.tzinfo}" for x in times]), None, None
    )
    assert [names[index] for index in parsed.errors] == []
    assert parsed.times.tolist() == [time.timestamp() for time in times]
