# A risk override in another letter case was dropped or misapplied

**Found by** a model tester of the fix in `symbol-letter-case.md`, on real processes.

**Symptom.** A `--scenario-profits` column `CLC1` for `CLc1` was neither used nor refused: a value at risk of 1,404 for 50,000. A `--model` row for `BCpC` applied to `BCPC`.

**Cause.** That fix changed how columns are found, but the check of the overrides still ignored every difference of case.

**Fix.** The check uses the same comparison, and fails the report. It does not ask whether the name is retired, because that search ignores case and would drop the override again.

**Test.** `PriceHistoryTest.overrideThatDiffersInSignificantLetterCaseIsRefused`.

**Cost.** Such an override must be spelt as its instrument is defined, or in lower case. That of a retired `BCpC` beside a live `BCPC` must be removed.
