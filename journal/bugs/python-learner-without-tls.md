# Python sent its token to a learner off loopback

A model tester of the Python client found it (`http-python/python-token-sent-off-loopback`).

**Cause.** The choice of TLS looked only at the voters' addresses.

**Fix.** It looks at every address, as Java does. Test: two cases of `test_names_invalid_configuration`. No cost.
