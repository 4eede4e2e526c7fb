package io.ruthven.runtime;

/** A single-writer component that its event loop polls once per iteration. */
@FunctionalInterface
public interface Agent {
    /** Does a bounded amount of work. Returns true if the loop must poll again without blocking. */
    boolean poll();
}
