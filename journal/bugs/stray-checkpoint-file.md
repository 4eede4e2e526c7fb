# A stray file hid every checkpoint

A model tester found it: `suspected/stray-file-hides-checkpoints`. `checkpoints/P.bak` sorted first and parsed as position -1.
The search now takes only sealed names. Test: `StateStoreTest.ignoresStrayFileAmongCheckpoints`. No cost.
