# Next month's file under an old name exited with 0 and paid nobody

**Found by.** A model that reproduced the known bugs (known-4, row 5).

**Symptom.** Rows with equal terms and new references counted as paid, with only a warning.

**Cause.** A converted copy and a new month look the same, and the doubt counted as success.

**Fix.** A paid row with another reference is refused. `--accept-changed-references` finishes a converted copy.

**Test.** `pays_a_file_once_for_each_name`, in Rust and in Python.

**Cost.** Reruns with edited references need the option.
