package io.ruthven.kafka.tests;

import io.ruthven.cli.Main;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A {@code ruthven} command in a process of its own. Closing it sends SIGKILL. */
record JavaProcess(Process process, Path outputFile) implements AutoCloseable {
    static JavaProcess startCommand(Path directory, Object... arguments) throws IOException {
        Path outputFile = Files.createTempFile(directory, "command", ".log");
        List<String> jvmOptions = List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
        return new JavaProcess(startJvm(outputFile, jvmOptions, Main.class, arguments), outputFile);
    }

    static Process startJvm(Path outputFile, List<String> jvmOptions, Class<?> mainClass, Object... arguments)
            throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.add(mainClass.getName());
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("RUTHVEN_LOG_LEVEL", mainClass == Main.class ? "DEBUG" : "INFO");
        builder.environment().put("RUTHVEN_DEBUG", "1");
        return builder.start();
    }

    static String readFile(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String getOutput() {
        return readFile(outputFile);
    }

    void waitForOutput(String text) {
        waitUntil("the output has '" + text + "'", () -> getOutput().contains(text));
    }

    /** Fails with the process's output if it exits first, or after the timeout. */
    void waitUntil(String description, BooleanSupplier condition) {
        try {
            Waiting.waitUntil(description, () -> !process.isAlive() || condition.getAsBoolean());
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + "; output:\n" + getOutput(), e);
        }
        if (!process.isAlive() && !condition.getAsBoolean()) {
            throw new AssertionError("the process exited before " + description + "; output:\n" + getOutput());
        }
    }

    int waitForExit() {
        waitUntil("the process exits", () -> !process.isAlive());
        return process.exitValue();
    }

    /** Sends SIGTERM and returns the output. */
    String stop() {
        process.destroy();
        waitForExit();
        return getOutput();
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
    }
}
