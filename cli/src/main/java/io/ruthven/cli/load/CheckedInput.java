package io.ruthven.cli.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The commands of a whole input, in one spool per segment. */
final class CheckedInput implements SegmentReader, Closeable {
    private final List<CommandSpool> spools = new ArrayList<>();

    @Override
    public Consumer<InputCommand> openSegment() {
        CommandSpool spool = new CommandSpool();
        spools.add(spool);
        return spool::appendCommand;
    }

    void replayCommands(CommandSpool.Visitor visitor) throws IOException {
        for (CommandSpool spool : spools) {
            spool.replayCommands(visitor);
        }
    }

    /** After an error, this also ends the remaining readers, at their next write. */
    @Override
    public void close() throws IOException {
        for (CommandSpool spool : spools) {
            spool.close();
        }
    }
}
