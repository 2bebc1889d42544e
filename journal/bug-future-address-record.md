# An address signed with a future clock outranked the later ones

Found by a model that rechecked earlier fixes (fourth-recheck-3).

**Symptom.** A validator announced its address while its clock was a day ahead, and its machine was later replaced. All nodes
kept the old address, so no observer reached it.

**Cause.** A home without the record takes the sequence from the clock, and a validator never asked for its own record.

**Fix.** After a start, a change of address or a rotation, a validator adds its own id to three `AddressRequest`s to each
peer, which 0.3.0 answers too. It keeps a record with an equal or higher sequence, and signs a higher one if the address
differs. Answering every outdated announcement was rejected: it needs upgraded peers, and two processes of one validator
would replace each other's record indefinitely.

**Tests.** `replaces_a_record_that_was_signed_with_a_future_clock`, `two_processes_of_one_validator_stop_signing`. They cover
the address book and the choice of peers. Only the tester's script covers the messages between processes.

**Cost.** Three small requests and answers for each peer.
