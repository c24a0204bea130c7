# Labels, and an inventory that follows the file

## Where labels are stored

A gateway of 0.2.1 verifies the inventory by encoding it again, so a new field in a shop would invalidate every commit.

| option | verdict |
| --- | --- |
| labels inside the group's text | Not built. Policies select by that text, and it has 128 bytes. |
| a record of their own, with its own signature | Not built. An import would be two commits, and rotations, rollbacks and the copies on disk would each need a second mechanism. |
| a table in the commit's record, stored with the patch | Not built. Each token and revocation would write and send every label again. |
| **a table that the record signs, stored after the base** | Chosen. 0.2.1 ignores the bytes after a base. In memory the labels are a field of the shop, so merges and copies keep them. |

The cost: a changed label writes a new base. A commit by an operator of 0.2.1 signs no table, so a client keeps the last commit that has one.

## Removal

Deleting the entry would shift the indexes of the change times, and a branch that a rollback brings back would add the shop again. A removed
shop is therefore a revoked one without prefixes, which 0.2.1 can read and enforce, and which no import of that release could produce.

No check can tell a file that ends after a whole row from a smaller fleet, and a revocation needs a visit to undo. A prompt would not work in a
script, and a share alone lets 1% of 20,000 pass. So the default limit is small, and more needs the number on the command line.

## Headers

0.2.1 ignored other columns, so one that does not fit in a label is skipped with a notice, and the file still imports. "Courier" and "Cashier"
are two edits from "carrier", so a header of one word counts as misspelt only at one edit.
