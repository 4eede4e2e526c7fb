package io.ruthven.protocol.handshake;

/** The traffic that a connection carries. The ordinal is the wire code. */
public enum Purpose {
    /** Raft messages between replicas. */
    CONSENSUS,
    /** Commands and small queries. */
    SESSION,
    /** Cuts, history and files, which must not delay acknowledgements. */
    BULK
}
