package io.ruthven.cli.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The exit status and output of one {@code ruthven} command. */
public record CommandResult(int exitStatus, String out, String err) {
    /** Runs a command in this JVM. Each argument is converted with {@code toString}. */
    public static CommandResult runCommand(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitStatus = Main.runCommand(
                new PrintWriter(out),
                new PrintWriter(err),
                Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandResult(exitStatus, out.toString(), err.toString());
    }

    public CommandResult assertExitStatus(int expected) {
        assertThat(exitStatus)
                .as("exit status; standard output:%n%s%nstandard error:%n%s", out, err)
                .isEqualTo(expected);
        return this;
    }

    /** Parses standard output, which must be exactly one JSON value. */
    public JsonNode getJson() {
        return JsonMapper.shared().readTree(out);
    }

    /** Runs a command whose arguments include {@code --json}, asserts that it succeeds, and returns its result. */
    public static JsonNode runJson(Object... arguments) {
        return runCommand(arguments).assertExitStatus(0).getJson();
    }
}
