# A local export replaced a snapshot file of the other format

Found by an independent tester: `snapshot export --model local` wrote the private model onto a path that others copy the shared snapshot from.

**Cause.** The guard decoded the existing file in the new file's format, and took a file that it could not decode for no model.

**Fix.** JSON and ONNX both contain the format's name as text, so the guard searches for that. It needs no ONNX library, and also protects a truncated file.

**Test.** `test_local_model_replaces_no_snapshot_of_any_format` in `tests/client/test_onnx_export.py`.

**Cost.** None.
