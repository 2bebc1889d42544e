# An interrupted `validator init` could not be repeated

Found by a model that read the code.

**Symptom.** After a kill between two of its files, the command refused the existing key, and the home had no
descriptor.

**Cause.** The command wrote four files, and required that no key exist.

**Fix.** It writes the marker of unused keys first, with the public key in it, and the descriptor last. A home with a
matching marker and no descriptor is completed.

**Tests.** `completes_an_interrupted_init_and_binds_its_marker_to_the_keys`.

**Cost.** The marker has content, which older releases ignore.
