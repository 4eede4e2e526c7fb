# One foreign replica stopped the Python client

A model tester of the clients restarted one machine with the disk of a replaced cluster. Every cut raised `wrong_cluster`, because any 4xx of one replica was
final. As in Java, `wrong_cluster` and `unauthenticated` now count only from a majority of the addresses. Test: `test_transport.py`.

**Cost.** While the others are down, such a refusal is reported at the timeout, as part of an `UnavailableError`.
