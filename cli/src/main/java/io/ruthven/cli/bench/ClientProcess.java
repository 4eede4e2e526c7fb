package io.ruthven.cli.bench;

import io.ruthven.cli.local.JavaCommandLine;
import io.ruthven.loadgen.verify.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A {@code ruthven} command in its own JVM, so that its garbage collection cannot delay the generator. */
final class ClientProcess {
    private final String description;
    private final Process process;

    ClientProcess(Path configFile, String... arguments) {
        description = "ruthven " + String.join(" ", arguments);
        List<String> command =
                JavaCommandLine.createCommand(arguments[0].equals("monitor") ? "monitor" : "batch", List.of());
        command.addAll(List.of(arguments));
        command.addAll(List.of("--json", "--config", configFile.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Passes each printed object to {@code consumer} until the process exits, and throws unless it succeeded. */
    void readResults(Consumer<JsonNode> consumer) {
        process.inputReader().lines().map(JsonMapper.shared()::readTree).forEach(consumer);
        int exitStatus = process.onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new VerificationException("'" + description + "' exited with status " + exitStatus);
        }
    }

    /** Returns the first printed object of a command that keeps running. */
    JsonNode readFirstResult() throws IOException {
        String line = process.inputReader().readLine();
        JsonNode result = line == null ? null : JsonMapper.shared().readTree(line);
        if (result == null || result.has("error")) {
            throw new VerificationException("'" + description + "' failed: " + line);
        }
        return result;
    }

    ProcessHandle getHandle() {
        return process.toHandle();
    }

    void waitForSuccess() {
        readResults(result -> {});
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }
}
