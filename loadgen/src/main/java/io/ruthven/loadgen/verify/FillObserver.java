package io.ruthven.loadgen.verify;

/** Sees each new fill once its acknowledgement is checked, on the verifier's thread. */
@FunctionalInterface
public interface FillObserver {
    void onFill(long position, long scheduledNs, long quantity);
}
