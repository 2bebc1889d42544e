# Evidence that a key has not voted since a restart

## Problem

After a restart nobody votes, so over two-thirds of stake must start from an empty vote record, often without a disk. A
machine that is replaced later looks the same: keys, a configuration, an old trust file. `bug-replaced-machine-signs-again.md`
shows the fork that followed.

## Options

None was measured; they differ in what they prove.

| Option | Why not |
|---|---|
| `validator join --rejoin` marks the keys as used | It is one route of several. A restored home that only runs `recovery join` has no mark, and a machine that is replaced before the restart needs the record |
| A flag of `join`, by which the operator asserts it | The runbook would print the flag, and operators repeat the runbook |
| Refuse once the backup has blocks of the new incarnation | The operator may name an older copy. It also excludes a late validator with an intact disk that a halted chain needs |
| The age of the restart | A machine can be lost within any limit, and approvals can take longer |
| A marker in `data/`, like that of `validator init` | `data/` is the part that has failed, and operators move it aside between the steps |
| A plain marker in the home | A backup of the home between `approve` and `join` would restore it |

## Decision

`join` accepts two kinds of evidence, and still requires that neither the trust file nor `data/` knows the restart.

- **An unused approval.** `approve` writes a marker only while the file has no quorum and lacks that key's signature. No node
  can have run then. The marker holds its own inode number and creation time, so a copy is void. `join` and the node's start delete it.
- **An intact vote record of an earlier incarnation.** That is the assumption of every ordinary start. It serves validators that
  did not approve, or approved in a mere copy of the keys. `bug-two-homes-get-vote-records.md` makes the two exclusive.

## What remains

An image of a whole disk that includes `data/` is an old disk, as at any other time. An operator who approves an unsigned
copy of a restart that has long run, and then joins with the signed one, also gets a record: nothing offline distinguishes that
from the first approval.
