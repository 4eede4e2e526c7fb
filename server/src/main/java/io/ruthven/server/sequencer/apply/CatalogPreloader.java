package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Has a worker read the catalog blocks that cuts, marks and deletions look up, so that the sequencer never waits for the
 * disk. It does the same for the scans of the history around an upgrade. A failed read is left to apply, which repeats it.
 */
public final class CatalogPreloader {
    private static final CompletableFuture<Void> COMPLETE = CompletableFuture.allOf();

    private final EntryPreparer.Environment environment;
    private final List<Command> commands = new ArrayList<>();
    private final ByteReader section = new ByteReader(new byte[0]);
    private final EntryPayload.SectionHandler sectionHandler = this::collectCommands;
    private long examinedIndex;
    private CompletableFuture<Void> entryReads = COMPLETE;

    CatalogPreloader(EntryPreparer.Environment environment) {
        this.environment = environment;
    }

    /** Starts the reads of a batch that is not yet logged, so only its connection waits. Completes on the sequencer. */
    public CompletableFuture<Void> preloadBatch(StateMachine state, PreparedBatch batch) {
        for (int index = 0; index < batch.getCommandCount() && state.hasCatalogFile(); index++) {
            Command command = batch.hasOnlyFills(index) || batch.hasEarlyResult(index) ? null : batch.getCommand(index);
            if (command != null) {
                commands.add(command);
            }
        }
        return commands.isEmpty() ? COMPLETE : startReads(state.createCatalogPreload(commands));
    }

    /** Returns whether the next committed entry may be applied. */
    boolean checkEntry(StateMachine state, LogEntry entry) {
        if (entry.index() != examinedIndex && entry.type() == EntryType.COMMAND && state.mayNeedEntryPreload()) {
            examinedIndex = entry.index();
            try {
                EntryPayload.readSections(entry.payload(), sectionHandler);
            } catch (MalformedDataException e) {
                // Apply stops the replica at the command.
            }
            entryReads = commands.isEmpty() ? COMPLETE : startReads(state.createEntryPreload(commands));
        }
        return entryReads.isDone();
    }

    private void collectCommands(byte[] buffer, int offset, int length, String principal) {
        section.wrap(buffer, offset, length);
        while (section.hasRemaining()) {
            int commandLength = section.readVarInt(length);
            int typeOffset = section.skip(commandLength);
            if (commandLength == 0
                    || CommandType.fromCode(buffer[typeOffset]).getCategory() != CommandType.Category.TRADE) {
                commands.add(Command.decodeUnframed(buffer, typeOffset, commandLength));
            } else if (principal.isEmpty()) {
                // A client's section without a principal has only fills.
                return;
            }
        }
    }

    private CompletableFuture<Void> startReads(Optional<Runnable> preload) {
        CompletableFuture<Void> reads = preload.map(task -> CompletableFuture.runAsync(task, environment.workers())
                        .<Void>handleAsync((unused, failure) -> null, environment.sequencer()))
                .orElse(COMPLETE);
        commands.clear();
        return reads;
    }
}
