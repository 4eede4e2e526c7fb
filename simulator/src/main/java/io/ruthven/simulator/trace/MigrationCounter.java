package io.ruthven.simulator.trace;

/** What only simulations of a migration count. */
public enum MigrationCounter {
    MIGRATION_ABANDONED,
    MIGRATION_AFTER_UPGRADE,
    DROP_REFUSED,
    DROP_DURING_FAULTS
}
