# An import deleted a value whose TTL a dual write had extended

## How it showed

An independent model that replayed field reports of other databases found it. A job wrote 100 rows again with their
timestamps and a longer TTL. After the import, Cassandra had 100 values and widecore none.

## Cause

The import wrote an expired cell as a tombstone. That wins a tie of timestamps, while an expired cell loses against a
later expiry.

## Fix

An expired cell is written with the TTL 1, as expired row markers were. If the target would refuse that write, because
the value is invalid or below the floor, it becomes a tombstone one microsecond below its timestamp.

## Options

The lower tombstone alone would be cheaper, but a value without a TTL and with the same timestamp would survive it, and
does not in Cassandra.

## Cost

Expired values are sent, and are visible for a second during the import, which ends up to 2 s later.

## Tests

`test_import_keeps_a_value_whose_ttl_a_dual_write_has_extended`, and the campaign.
