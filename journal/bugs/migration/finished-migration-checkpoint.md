# migrate compare succeeded without comparing

## How it showed

An independent model that tested power losses cut the power of the tool's machine after a complete run. The next run resumed at 100%, and exited with 0 although a row was missing.

## Cause

The finished checkpoint was saved durably, and removed without a sync of its directory.

## Fix

The removal is synced. A crash may still precede it, so a finished checkpoint is ignored.

## Cost

Such a crash repeats the run.

## Tests

`test_compare_ignores_the_checkpoint_of_a_finished_run`.
