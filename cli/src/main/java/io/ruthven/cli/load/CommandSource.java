package io.ruthven.cli.load;

import java.util.function.Consumer;

/** An input, or one segment of it. */
@FunctionalInterface
interface CommandSource {
    /** Passes every command to {@code consumer}, in order, or throws at the first malformed row. */
    void readCommands(Consumer<InputCommand> consumer);
}
