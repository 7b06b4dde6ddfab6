# `--output` replaced a pipe with a file

**Found by** an independent test, by a model.

**Symptom.** The reader of a named pipe got nothing, with exit code 0, and `-o >(gzip)` failed. By the code, root would replace `/dev/null` or `/dev/stdout`.

**Cause.** `write_output` always renamed a temporary file.

**Fix.** It writes directly to anything that is no regular file, and to the links in `/dev` and `/dev/fd`.

**Test.** `test_output_is_written_to_a_pipe_without_replacing_it` in `tests/cli/test_process_environment.py`, and `tests/cases/clients/output_replaces_pipe.py`.
