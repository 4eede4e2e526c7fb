# Changing the FIX ID settings booked resends twice

Found by a model review of the documents' limits: the manual forbade the change on an open date, and nothing enforced it.

The store now records the settings at the first booking, and `IdentityGuard` refuses a change while the source has an open trade date.
The source, the trade date's zone and the spread mode have the same effect and are guarded too. A credential cannot see another
source's dates, so a change of source always needs the file to be deleted. A mistyped source that booked nothing can be corrected.
Looking each report up under all earlier settings was rejected: it needs a read per fill, and the old source's permission.

A store of an earlier release has no record until its first report, so the upgrade itself must not change these settings.
`idSettingsCannotChangeTogetherWithTheUpgrade` reproduces the double booking as an expected failure. Such a store holds no booked report, and a
gateway may not scan the history, so nothing shows the old recipe. Refusing every such store on an open date would stop each intraday upgrade.

`ReportBookerTest.identitySettingsCannotChangeWhileATradeDateIsOpen` shows it. The cost is one synced write per store.
