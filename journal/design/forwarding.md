# Commands through any voter

## Problem

A client that reached both followers but not the leader could submit nothing for as long as that lasted.

## The path

| Option | Assessment |
| --- | --- |
| Move leadership to a voter that the client reaches | Two clients may need different voters |
| Forward over the consensus connection | Needs its own request IDs and flow control, and queues ahead of acknowledgements |
| One leader session for each client session (built) | Reuses authorization, fairness and windows |

The first plan closed the client's session with the forwarding one, which would also fail its reads. Instead the route
is fixed for each attempt, and stays when it has failed. That also covers a follower that learns of the leader between
two frames: otherwise the second would overtake the refused first.

## When to change route

A plain timeout near 100 ms would fire at each pause of the leader, resend the whole window when the leader is least able
to take it, and turn `applied` into `duplicate`. A probe does not help, because a session with a full window is not read.
So the replica sends heartbeats while submissions wait. After 45 ms of silence the client asks the followers for a read
index, and changes route only if the silence lasts another 45 ms after one has arrived. The first timeout doubles with
each change, because on a slow link one large frame is a silence on every route.

At first a follower sent heartbeats on its own, which hid a dead forwarding connection until its probe failed, about 10 s
later. It now sends one only after it has heard from the leader.

The client returns at the leader's first frame, once the follower has answered what it carries, so nothing is resent.

In the simulator the gap is below 200 ms whether requests, responses or both are dropped (`ForwardingScenarioTest`). It has
not been measured on separate machines.

## A change of route without a fault

On a busy machine, the first load into a new cluster once reported 20,696 of 36,602 rows as duplicates, so it had resent
them. That is about one session window of 1 MiB. The likely cause is a session thread that parsed the window in the
interpreter and sent no heartbeat for 90 ms, while the sequencer answered the followers; the logs were not kept, so an
election is not excluded. The timeout now grows by 25 microseconds for each command that was outstanding when the silence
began, up to 0.5 s, and is 0.5 s until a client has had its first result.
