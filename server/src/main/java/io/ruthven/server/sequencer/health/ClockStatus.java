package io.ruthven.server.sequencer.health;

/**
 * A sample of a replica's clock errors.
 *
 * @param skewMicros how far its clock is ahead of the voters' median
 * @param logTimeAheadMicros on the leader, how far log time is ahead of the agreed time; otherwise 0
 */
public record ClockStatus(long skewMicros, long logTimeAheadMicros) {}
