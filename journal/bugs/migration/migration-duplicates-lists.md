# A second migrate copy duplicated list elements

## How it showed

An independent model that tested the operator's tools copied lists twice, and an element expired in between. The target had `[2, 3, 1, 2, 3]`.

## Cause

Both copies assigned the list with the greatest timestamp of its elements, and two different lists of one timestamp are merged.

## Fix

The copy reads the target first, and skips a list that has that timestamp there.

## Cost

One read for each list. A timed-out write that this read does not see yet needed [another fix](delayed-list-assignment.md).

## Tests

`test_second_copy_duplicates_no_list_element`.
