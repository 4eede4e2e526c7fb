package io.ruthven.client;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;

/** Receives exactly one result per command, in submission order, on the client's event loop. It must not block. */
@FunctionalInterface
public interface ResultListener {
    void onResult(long token, Status status, Reason reason, long position);
}
