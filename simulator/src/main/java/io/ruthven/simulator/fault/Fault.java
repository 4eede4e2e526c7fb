package io.ruthven.simulator.fault;

/** The faults that {@link FaultInjector} draws from. docs/simulator.md describes each. */
public enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_OF_ALL,
    PAUSE,
    THREAD_STALL,
    BLOCKED_FSYNC,
    SLOW_DISK,
    SLOW_CPU,
    SLOW_LINK,
    CLOCK_JUMP,
    CLOCK_STEP,
    MINORITY_PARTITION,
    ONE_WAY_PARTITION,
    RANDOM_PARTITION,
    CLIENT_PARTITION,
    CONNECTION_RESET,
    UNRELIABLE_FRAMES,
    IO_ERROR,
    IO_ERROR_ON_ALL,
    FULL_DISK,
    OLD_DISK,
    EMPTY_DISK,
    BIT_FLIP,
    BIT_FLIP_BEFORE_REPLAY,
    CLIENT_RESTART,
    LEADERSHIP_TRANSFER,
    FORCE_QUORUM
}
