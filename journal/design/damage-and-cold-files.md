# Checking blocks against their files, and cold files

## Problem

A block's checksum covered its contents and its index, but not its file. With block 50 of one history file copied over block
50 of another, the leader applied 123 resent fills again, and an export of 70,000 fills returned 69,877. A checkpoint
named its history files without their checksums, so repair copied a wrong file from the first peer that listed it. Any damaged
file set the voter's damaged flag, and two such voters never formed a quorum again. A replaced voter copied all history before
it served, and a listing of 56,000 segments exceeded the frame limit.

## Tying a block to its file

| Option | Verdict |
| --- | --- |
| Add the file's name to each block's checksum | Not built. It is a new format, does nothing for files of 0.1.0, and accepts a block of a wrong file with the same name |
| Verify the whole file when it is opened | Not built. It misses damage that occurs while the file is open, and every start reads all hot history |
| A table of block checksums beside the file | Chosen |

The existing file checksum is a function of the block checksums. A table that reproduces it therefore identifies every block,
needs no trust of its own, and can be derived for an old file by reading it once. It costs 4 bytes per 4,096, in memory for hot files and
for at most 16 cold ones. The check is a wrapper of the data directory, so history, index, catalog and checkpoint readers all have
it without a change. A version 2 checkpoint lists the checksum of each file, which also reduces the listing to one file.

## Repair

Patching blocks in place would write less, but it needs a second write path and its own crash analysis. A repair is instead an
ordinary download whose first source is the damaged file. A chunk that no source has whole is requested block by block.

The damaged flag now means only that the log may have lost a vote or an entry. A first version still set it for a missing
checkpoint; that kept the same loss of quorum for two voters that each lose that file.

Index files are no longer downloaded, because no checkpoint confirms their contents. A new voter rebuilds those of the hot
history. The effect on its start time was not measured.

## What failed

- In the simulator, at least 4 of 300 seeds reported damage on an intact disk. A checkpoint arrives before the files that it lists, and a
  read of one of those counted as a loss. Ignoring absent files left 1 of 300: the download completed between the failed read
  and its report. A report now only causes the file to be read again.
- The new fault that deletes a file stopped 2 of 300 seeds. The voter's log started above every checkpoint in the cluster, and
  the idle cluster wrote no new one. Such a voter now requests a checkpoint. After both changes 900 of 900 seeds passed.
- In 1 of 3,000 further seeds the previous checkpoint, kept only for downloads, was corrupt and no peer had it, so the repair
  never ended. Such a file is now deleted.
- With 512 MiB heaps the soak stopped with `memory_full`, and in a second run a replaced voter ran out of heap. Of 70 MB of growth
  between two heap histograms, 68 MB were byte arrays, which fits the history cache filling towards its 256 MiB. A replaced voter
  could also rebuild eight index files at once, with 32 MiB each. Each now gets an eighth of a small heap.
- Keeping all hot files of the previous checkpoint, for downloads in progress, raised the ten-day test's disk use to
  3,710,976 bytes against a limit of 3,324,288. Expired history is deleted at once again.

## Checks on real processes

The power-loss check passed 100 losses in two runs of 50 on each of two builds, and its control run without log syncs failed. With four dates of 300,000
fills on a heavily loaded machine, an erased voter served after 4.7 s and every disk was safe to replace after 5.6 s; with an
archive, after 4.3 s and 5.2 s, and each replica kept 10 of 40 MB of history. These are single runs, far below the 20 GB at which
the tiers matter.

## The archive

An archived file's name ends in its checksum instead of starting with the cluster ID. A restore changes the ID, and would
otherwise have to copy the whole archive. The price is that no cluster may delete an archived file.
That was later reversed: see [file-list.md](file-list.md#the-archive).
