# The HTTP server

**Problem.** With the JDK's server, 256 idle connections without a credential blocked `/health` for over 30 s, and each new HTTPS
connection waited for a reverse lookup. 200 concurrent bodies of 1 MiB, each within the limit, caused elections: a body of
`{"a":{}}` objects becomes a tree many times its size, in the replica's heap.

| Option | Assessment (on paper) |
| --- | --- |
| The JDK's server with a higher connection limit | Moves the threshold. It offers no way to evict a connection or to disable the lookup |
| HTTP on our own transport | A parser to write and to fuzz, on a path where speed does not matter |
| Netty with `HttpObjectAggregator` | Buffers a body before it is authenticated or admitted |
| Netty's codec with reads on demand | Chosen; one more jar |

The event loop authenticates a request's head and takes a permit. Only then does the request get a thread, and its body is read
only once that thread has reserved memory for it. Endpoints stay blocking code. The write timeout applies to each write, so a
response of unknown length can stay open indefinitely.

A byte budget alone does not bound the heap, because three bytes of JSON make a tree node. The parser therefore also stops at
50,000 tokens, and two bodies are parsed at a time.

After a refusal the unread body is discarded before the connection closes. Closing at once would send a reset, and a client that is
still writing would never see the status.
