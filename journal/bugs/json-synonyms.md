# A null JSON field hid its synonym

A model tester of the HTTP API found it (`http-python/second-synonym-ignored`): `"side": null, "buy/sell": "sell"` booked a purchase.

**Cause.** `JsonFields` chose names by presence, and accepted a second name whether or not any reader compared it.

**Fix.** Names with a value come first. Further values must have equal text, unless the column's reader compares their meaning
(account, instrument, side, quantity, price, currency, multiplier). Two numeric IDs must be equal.
Test: `HttpApiTest.readsOrRefusesEveryNameOfAField`.

**Cost.** A request with, for example, different `fill_id` and `trade_id` now gets 400.
