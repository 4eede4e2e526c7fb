package io.ruthven.benchmarks.aeron;

/** Field offsets of the messages between gateways and the clustered service. */
final class Messages {
    /** A gateway's limit of unacknowledged batches, and the number of results per source that the service retains. */
    static final int MAX_BATCHES_IN_FLIGHT = 256;

    /** Fits one 8 KiB datagram, with Aeron's headers. */
    static final int MAX_FILLS_PER_BATCH = 200;

    /** Every request starts with this header. A batch continues with its fills; a cut request has no body. */
    static final class Request {
        static final int SOURCE = 0;
        static final int NUMBER = 8;
        static final int LENGTH = 16;

        /** The first request of this source with a new number starts a cut; a repeated one polls for its result. */
        static final int CUT_SOURCE = 0;

        private Request() {}
    }

    static final class Fill {
        /** The source's counter, which replaces the opaque fill ID. A retry repeats an earlier value. */
        static final int SEQUENCE = 0;

        static final int KEY = 8;
        static final int QUANTITY = 16;
        static final int PRICE = 24;
        static final int LENGTH = 32;

        private Fill() {}
    }

    /** Answers one batch, whose fills have consecutive positions. One byte per fill follows: 1 for a duplicate. */
    static final class Ack {
        static final int BATCH_NUMBER = 0;
        static final int FIRST_POSITION = 8;
        static final int LENGTH = 16;

        private Ack() {}
    }

    private Messages() {}
}
