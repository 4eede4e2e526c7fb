package io.ruthven.cli;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class MainTest {
    @Test
    void refusesAnArgumentThatTheLocaleCouldNotDecode() {
        assertThat(CommandResult.runCommand("cut", "verify", "\ufffd.cut")
                        .assertExitStatus(2)
                        .err())
                .contains("locale");
    }

    @Test
    void noOutputOverwritesAnotherFileOfItsCommand(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "contents");
        Path link = Files.createSymbolicLink(directory.resolve("link"), file);
        for (String command : List.of(
                "load fills LINK --results FILE",
                "cut export LINK --format csv --output FILE",
                "risk var --cut absent.cut --prices LINK --output FILE",
                "cut create --config LINK --output FILE")) {
            String[] arguments = command.replace("LINK", link.toString())
                    .replace("FILE", file.toString())
                    .split(" ", -1);
            assertThat(runCommand((Object[]) arguments).assertExitStatus(2).err())
                    .contains("would overwrite");
        }
        assertThat(file).hasContent("contents");
    }

    @ParameterizedTest
    @CsvSource({
        "backup --output-directory, gs://example-bucket/backup",
        "eod --trade-date 2026-03-02 --output-directory, gs:/example-bucket/eod",
        "cut create --output, unknown+scheme://example-bucket/book.cut",
        "cut verify, file:///book.cut",
        "load fills fills.csv --results, gs://example-bucket/results.csv"
    })
    void refusesAUrlAsAPath(String command, String url) {
        assertThat(runCommand((Object[]) (command + " " + url).split(" "))
                        .assertExitStatus(2)
                        .err())
                .contains("'" + url + "' is a URL");
    }

    @Test
    void everyCommandHasHelp() {
        assertHelp(Main.createCommandLine(List.of()));
    }

    @Test
    void wrongUsageExitsWithStatus2() {
        assertThat(runCommand().assertExitStatus(2).err()).contains("Commands:");
        assertThat(runCommand("stauts").assertExitStatus(2).err()).contains("status");
        assertThat(runCommand("load").assertExitStatus(2).err()).contains("fills");
        assertThat(runCommand("status", "--timeout", "5").assertExitStatus(2).err())
                .contains("'5' is not a duration");
        assertThat(runCommand("eod", "--trade-date", "31.01.2024")
                        .assertExitStatus(2)
                        .err())
                .contains("'31.01.2024' is not a date");
        assertThat(runCommand("risk", "var", "--cut", "a", "--prices", "b", "--confidence", "99")
                        .assertExitStatus(2)
                        .err())
                .contains("confidence");
    }

    @Test
    void errorIsOneLineAndOneJsonObject(@TempDir Path directory) {
        Path missing = directory.resolve("missing.properties");
        CommandResult result =
                runCommand("--json", "--config", missing, "status").assertExitStatus(2);
        assertThat(result.err()).hasLineCount(1).contains(missing.toString());
        assertThat(result.getJson().get("error").asString()).contains(missing.toString());
    }

    @Test
    void everyCommandOfTheClassArchiveTrainingSucceeds(@TempDir Path directory) throws IOException {
        ClassArchiveTraining.main(new String[] {directory.toString()});

        assertThat(directory.resolve("book.csv")).content().endsWith("1,1,A,USD,1,-1.5,2,0.5,a,d,1\n");
    }

    private static void assertHelp(CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        Object[] arguments = (name + " --help").substring("ruthven ".length()).split(" ");
        assertThat(runCommand(arguments).assertExitStatus(0).out()).contains("Usage: " + name);
        command.getSubcommands().values().forEach(MainTest::assertHelp);
    }
}
