package io.ruthven.protocol.command;

/** Receives the fields of one {@link Result} per command, in command order, without allocation. */
@FunctionalInterface
public interface ResultSink {
    void onResult(Status status, long position, Reason reason);
}
