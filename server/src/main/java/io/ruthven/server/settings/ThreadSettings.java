package io.ruthven.server.settings;

/**
 * The event loops of a replica.
 *
 * @param sessionLoopCount 0 serves the sessions on the sequencer's loop
 * @param sequencerSpinNs how long the sequencer polls after its last event before it blocks
 * @param sessionSpinNs the same for a session loop
 * @param tunesDiskCpu whether the CPU of a disk with only one queue runs the log writer and is kept from halting, and a
 *     loaded sequencer gets a CPU of its own
 */
public record ThreadSettings(
        int sessionLoopCount, int bulkLoopCount, long sequencerSpinNs, long sessionSpinNs, boolean tunesDiskCpu) {}
