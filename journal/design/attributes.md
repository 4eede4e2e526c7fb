# Attributes of accounts and instruments

A risk desk asks for figures by legal entity or sector, and the loader dropped such columns. Cut format 2 and the feed already had attributes by name index.
What was open: how a name gets its index, what a load of 50 million accounts sends, and where groups are computed.

## Names

| Option | Result |
| --- | --- |
| A command that defines a name, a query for its index, and values by index | Two round trips before the first value. An index from another cluster, or from before a restore, silently sets the wrong attribute |
| Names in each command, and a table of names in the extractor | The extractor would need state, but a scan of the history starts at any record |
| **Names in each command; the history record gains their indexes** | Chosen. The names cost about 20 of a command's 3,600 bytes |

A name cannot be removed: sharded voters hold no values of accounts, so they cannot tell whether one is still in use. Accounts and instruments cannot share a name,
because an export has one column and `--where` one meaning for it.

## The bulk form

There is one command for one target and for many. Its values form a dictionary of that command, so a target with two attributes of few values takes 3 bytes, and a command
holds about 1,200. The first version gave every target a value for every name. That was wrong for CSV, where an empty cell keeps its value: each subset of columns
would have needed a command of its own, and those would have reordered the changes of one ID. Code 0 now means "unchanged".

Cuts and shard servers still store each value as a string. A dictionary there would change format 2.

## Groups

The risk kernel values "accounts", which are ranges of rows. `--where` copies the selected rows, and `--group-by` sorts them by group with a counting sort and runs
the same kernel on those ranges. So there is no second formula for exchange rates or missing inputs, at the price of a second pass over the rows.
`AttributesTest` compares every group with a full revaluation that uses no product code.

`positions --where` takes a cut. A filter on the shard servers would be far cheaper on a large book, but they hold no instruments.

## What went wrong

- PostgreSQL's `CREATE OR REPLACE VIEW` can only append columns, and a cut lists the names of accounts before those of instruments. `SELECT *` would have failed at the first
  account attribute after an instrument attribute. The view now keeps its own order.
- Python's `Section` enumerates the sections of format 1, whose header has one count for each. Adding the attribute names to it broke every file of format 1.
- Drawing cut formats in the workload of all scenarios changed the random sequence of `learnersLeaveASourceThatBecomesTheLeader`, and both root learners then used one
  follower 6 s after the transfer. The cause was not found. The scenarios keep their workload, and only the random simulation draws formats.
