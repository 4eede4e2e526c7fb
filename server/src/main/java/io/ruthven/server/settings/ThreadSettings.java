package io.ruthven.server.settings;

/**
 * The event loops of a replica.
 *
 * @param sessionLoopCount 0 serves the sessions on the sequencer's thread
 * @param sequencerSpinNs how long the sequencer polls after its last event before it blocks
 * @param sessionSpinNs the same for a session loop
 * @param logWriterSpinNs the same for the log writer
 */
public record ThreadSettings(
        int sessionLoopCount, int bulkLoopCount, long sequencerSpinNs, long sessionSpinNs, long logWriterSpinNs) {}
