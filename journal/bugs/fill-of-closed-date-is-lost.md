# A fill that arrived after its date closed could not be booked

**Found by** a model tester of the earlier fix (`eod-closes-date-during-load.md`). Shared case:
`suspected/eod-closes-date-during-load`.

**Symptom.** `eod` closed a date while a gateway was resending duplicates ahead of its unsent fills, or was silent for
over 3 s. The rest got `date_closed`. The only remedy was an adjustment, and nothing told a retry from a missing fill.

**Cause.** Closing frees a date's identities, and no source declares the end of its date.

**Options.** Evidence for closing was rejected by reasoning. Counting duplicates as activity misses a silent source.
Requiring a later-dated fill of each source stops `eod` for every source that does not trade daily, and still misses one
that was down all day. Reopening a date would need its identity index, whose memory `eod` exists to free.

**Fix.** `load fills --rebook-closed-dates` looks up each row of a closed date in the history, which outlives the index.
It books a missing one under the first open date, with an ID derived from its identity. Repeats and concurrent runs use
the same identity while that date is open, and find it in the history once it is closed. A plain load names the option.

**Tests.** `ClosedDateRebookingTest`. The reproduction ended in a set-up error, because its throttle signalled a load
that `eod` now lets finish. The throttle now ends with the load; the assertion is unchanged.

**Not a bug.** The new `eod` fails against a 0.1.0 replica. `docs/operations.md` upgrades the administration machine
after the replicas, and promises only that old clients work with new replicas.

**Cost.** None without the option. With it, one scan of the history from the closed date on. It needs that history, and
leaves to an adjustment a fill that precedes a split or has a pending amendment.

**Faults of the first version.** A model tester booked a fill twice in three ways. An opening position already held it; its
amendment had been dismissed after an adjustment; or the file listed it under both IDs. The scan now also reads openings
and all amendments, and files a trade under both keys. Tests: `refusesFillsThatAnOpening...` and `findsARebookedFill...`.
