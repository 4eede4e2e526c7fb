# The cancel of a spread's skipped form was skipped

Found by a model tester of the FIX gateway.

In `group` mode a venue cancelled one leg, and the leg stayed booked with nothing unbooked. The mapper skipped amendments as it
skips fills of the unused form, in all three modes.

Such an amendment is now unbooked. Skipping it once its counterpart arrives was rejected, because no standard tag links the forms.
`ReportBookerTest.amendmentOfTheSkippedFormOfASpreadIsUnbooked` shows it. The cost is an entry to dismiss when a venue amends both forms.
