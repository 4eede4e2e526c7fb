package io.ruthven.server.settings;

/**
 * The event loops of a replica.
 *
 * @param sessionLoopCount 0 serves the sessions on the sequencer's loop
 * @param sequencerSpinNs how long the sequencer polls after its last event before it blocks
 * @param sessionSpinNs the same for a session loop
 * @param pinsLogWriter whether the log writer moves to the CPU of a disk that has only one queue
 */
public record ThreadSettings(
        int sessionLoopCount, int bulkLoopCount, long sequencerSpinNs, long sessionSpinNs, boolean pinsLogWriter) {}
