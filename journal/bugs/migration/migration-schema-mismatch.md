# migrate exchanged fields, or omitted a column

## How it showed

An independent model that tested the operator's tools gave a user type another field order in the target, and cut off a source node before a column was added.
The copy exchanged the fields or omitted the column, and `compare` exited with 0.

## Cause

Frozen user types were compared only by name, and the columns were read from any one node.

## Fix

The fields of all nested user types are compared, and every source node that answers must report the same columns.

## Cost

One query to each source node at the start. A source node with outdated columns must catch up or be stopped.

## Tests

`test_copy_refuses_a_nested_type_with_another_field_order` and `test_copy_refuses_nodes_that_disagree_on_the_columns`.
