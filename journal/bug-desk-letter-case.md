# `positions --desk` refused another letter case

A model tester of the command line found it. `load accounts` treats `Rates` and `rates` as one desk, but the read compared them exactly and failed with "no account has the desk".
Without an exact match it now ignores the case. Test: `MarksAndHistoryCommandTest`. No cost.
