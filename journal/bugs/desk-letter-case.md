# `positions --desk` refused another letter case

A model tester of the command line found it. `load accounts` treats `Rates` and `rates` as one desk, but the read compared them exactly and failed with "no account has the desk".
Without an exact match it now ignores the case. Test: `MarksAndHistoryCommandTest`. No cost.

**That left part of a desk out.** A second model tester saw in the code that an exact match hid the accounts with another spelling. Two spellings come from the Java API,
from concurrent loads, and from release 0.1.0, whose loader did not unify them. Risk reports had the same fault, and did not net the two parts. Reads and reports now always ignore
the case. `HttpApiTest.deskReadIncludesEveryLetterCase` and `RiskCalculatorTest.netsDesksThatDifferOnlyInLetterCase` failed before. A firm that meant two desks must rename one.
