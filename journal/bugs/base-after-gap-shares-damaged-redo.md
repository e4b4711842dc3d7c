# The base backup after a gap shared a damaged redo file

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | The command exited with 0, and `restore` failed |
| Cause | The check that finds such damage reads only the open series |
| Fix | A base backup shares a redo file of another series only if its parent already does. That case was [fixed later](increment-shares-damage.md) |
| Test | `BaseAfterAGapSharesNoRedoFile` |
| Cost | The large values in that redo are copied again |
