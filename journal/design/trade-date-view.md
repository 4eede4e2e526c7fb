# Positions by trade date

**Problem.** A cut at the close already holds the next day's night session, and a restatement holds the whole next
morning. 0.1.0 exported the later-dated changes and left the subtraction to the reader. Nothing in the product did it:
opening a date from an extract gave 114 instead of 107, and a restatement reset the day's loss to 0.

| Option | Outcome |
| --- | --- |
| Keep balances per open date in the state machine | More memory per row and more work per fill, for one reader a day |
| Replay the day's bookings onto the previous view | Reads the whole day, and depends on the previous extract |
| Subtract the later-dated changes from the cut, in the client | Chosen. Reads only the positions between the first and last later-dated booking |

The result is encoded as a cut of format 1, so the exporters, the risk job and `load positions` needed no second input
type. The rows are updated in primitive arrays, 32 bytes each, so memory does not depend on the number of changes.

Marks need the same treatment as quantities. A cut's marks are in the units of all splits at its position, so the view
multiplies them back over later-dated splits and their reversals. A mark that does not convert exactly is omitted.

A restatement that names no marks takes those of the earlier revision. The simulator showed the case that this missed:
an earlier revision without marks has the empty name, which also means "the latest". That restatement is now refused
until a version is named.
