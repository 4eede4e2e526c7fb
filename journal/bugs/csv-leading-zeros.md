# An account name without its leading zeros was read as an ID

Found by a model tester of the clients and connectors.

Account 10 was named `0002`. A spreadsheet saved that as `2` under `Account`, and the fill went to account 2. A number was compared with the names only as text.

Under a header that may hold either, a number is now refused as ambiguous if another entry's name is that number with leading zeros, or if it has leading zeros itself
while some names do. Under `account_id` or `instrument_id` nothing changes: the symbol `0700` beside the instrument ID 700 is ordinary, and the header decides.

Test: `BrokerFileTest.refusesANumberThatDiffersFromANameOrIdInLeadingZeros`. The cost is that such a file needs `--exact-ids` or `--column`.
