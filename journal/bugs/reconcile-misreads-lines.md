# `reconcile` hid a break and invented others

**Found by** a model tester of the risk desk and end of day: `risk-desk/reconcile-ignores-short-column` and
`risk-desk/reconcile-adds-summary-to-lots`.

**Symptom.** Long 300 matched a broker's short 300. A summary and its lot gave 600.

**Cause.** With a quantity column, long and short were not read. Lines were grouped by raw text, and not at all for
undefined names.

**Fix.** A quantity that differs from long minus short is refused, because neither column is known to be right. Lines
are grouped by resolved ID, or else by name in one letter case.

**Test.** `ComparisonTest.quantityMustAgreeWithLongAndShort` and `linesOfOnePositionMayDifferInSpelling`.

**Cost.** A file with an unsigned quantity beside long and short must drop that column.
