# Moving a running cluster to shard servers

Only `CheckpointSplitter` exists, and nothing calls it. The rest is a design from reading the code.

## Phases

| Phase | Rules and reads | Cuts | Shard servers |
| --- | --- | --- | --- |
| After `StartSharding` at S | On the voters' rows | Rendered by the voters, with one slice | Load S, follow the feed, write and report slice checkpoints. They render nothing |
| After `DropLocalRows` at D | As in any sharded cluster | Sharded above D. The voters rebuild those below it | Serve |

So the first phase changes nothing for a client, and a command can abandon it. `Catalogs.findShards()` has two meanings today, and must be split:
"has copies" (placement, durability, change digests, markers, the feed, backups) and "has no rows" (the ledger, cuts, reads, watches, query 16).

## The first files

`StartSharding` is a retained slice checkpoint and a voter checkpoint, and the slices' `historyStart` is S. `SliceDurability.advanceHistoryStart` must then
not report S as deleted: the voters' older history stays until a deletion passes S.

The files come from the voters' checkpoint *file* at S, not from their tables. That file is identical on all voters, while a table's closed last dates depend on
the voter's last restart. It can be read again after a crash, and a few slices at a time. `CheckpointSplitterTest` shows that such a slice and the later feed
equal the slice from the whole feed, in amounts, dates, scales, accounts and attributes, for books that began at version 4. Older books are untested.

Each voter writes the files, and two equal reports with the digests confirm one. `CopyLoader` and `FileKeeper` list the voters as last sources while it is not stable.
Letting each shard server split the checkpoint would need no new report, but each would download all rows and decode all accounts.

## DropLocalRows

It needs a stable checkpoint at or above S, no unconfirmed cut and no staged plan, and takes a voter checkpoint that is never redundant, since a replay cannot repeat it.
It must derive what the rules of a sharded cluster know, equally on all voters:

| State | From |
| --- | --- |
| Instruments with rows, highest keys, large keys, opening dates of instruments and slices | One scan of the rows. `RestoredRows` does most of it; the voters' own bounds differ and cannot be used |
| Split dates | The action catalog |
| Allowances | Full, since the scan lists every large key |
| `mayHaveNumericName` | A scan of the accounts: an unsharded checkpoint does not keep it |

At the apply of D that scan would stop the fills for seconds. Instead scan a snapshot at S, log the result, and keep it current between S and D by the sharded
rules' own updates; a change that the allowance cannot cover marks its row as large.

## Clients

This is most of the work. These decide the topology once, or by whether the configuration lists shard servers:

- `PieceClient` keeps one map for all cuts. The map needs D, so that an earlier position uses `SliceMap.UNSHARDED`, and a kept unsharded map must be read again when a root has other slices.
- `CutRequests`, `AdminCommandHandler.createPastCut` and `addReport` must go by the cut's position instead of the state's topology.
- `CopyMap` keeps "unsharded" for 10 s; `ClusterRelay`, `JobContext`, `CutPublisher` and `CutClient` go by the configuration.
- A live book holds one slice of one; it must reload at D. `kafka publish` treats the two topologies differently.
- A client of 0.3.0 can only submit after D.

`shard add` refuses a cluster without shard servers, `Registration` a map that is unsharded, and `restore` an unsharded backup for a sharded configuration.
