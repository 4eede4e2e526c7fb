package io.ruthven.client.cut;

import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.util.function.Consumer;

/** One pipelined path to a replica. A download assumes nothing about it: replies may be lost, repeated or wrong. */
@FunctionalInterface
interface CutStream {
    /** Thread-safe. {@code callback} never runs inside this call, and its response is valid only while it runs. */
    void sendRequest(Request request, Consumer<Response> callback);

    /** Returns the shortest time in which a request has been answered, or 0 before the first answer. Thread-safe. */
    default long getMinLatencyNs() {
        return 0;
    }

    /** Returns how many bytes of an incomplete response have arrived. Thread-safe. */
    default int getPartialByteCount() {
        return 0;
    }
}
