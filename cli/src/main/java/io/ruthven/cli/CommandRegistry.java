package io.ruthven.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;
import java.util.TreeSet;
import picocli.CommandLine;

/** The top-level commands of {@code commands.properties}, loaded lazily because picocli's reflection is slow. */
final class CommandRegistry {
    private final Properties classNames = new Properties();

    CommandRegistry() {
        try (InputStream input = CommandRegistry.class.getResourceAsStream("commands.properties")) {
            classNames.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds the command {@code requestedName} to {@code root}; if there is none, adds all, for help and suggestions. */
    void addCommands(CommandLine root, String requestedName) {
        if (classNames.containsKey(requestedName)) {
            addCommand(root, requestedName);
            return;
        }
        for (String name : new TreeSet<>(classNames.stringPropertyNames())) {
            addCommand(root, name);
        }
    }

    private void addCommand(CommandLine root, String name) {
        try {
            root.addSubcommand(name, Class.forName(classNames.getProperty(name)));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("the class of command '" + name + "' is not on the class path", e);
        }
    }
}
