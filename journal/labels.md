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

## A carrier's outage

| option | verdict |
| --- | --- |
| a series for each shop and label | Not built. Ten labels of 20,000 shops would be 200,000 series from every hub. |
| hubs count by carrier | Not built. A hub knows only its own shops, and still lists one that has left it. |
| **the carrier is a label of the existing series, and the rules count** | Chosen. It adds no series. |

A fixed share would blame every carrier for a region's power failure, and hide those shops' alerts. So the rule compares a carrier with all
other uplinks. A regional fault of under 10% of a large carrier's uplinks therefore still raises the shops' own alerts.

A hub reads the labels from its inventory on disk when it is scraped. That keeps them out of the workers' roster, and needs no store.
