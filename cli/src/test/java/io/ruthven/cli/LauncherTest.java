package io.ruthven.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/ruthven} as in a release, with a script in place of the JVM. */
class LauncherTest {
    @Test
    void startsInUtf8WithoutLocaleOrTemporaryDirectory(@TempDir Path release) throws Exception {
        Files.createDirectory(release.resolve("lib"));
        Path bin = Files.createDirectory(release.resolve("bin"));
        Path launcher = Files.copy(Path.of("../bin/ruthven"), bin.resolve("ruthven"));
        Path java = Files.writeString(bin.resolve("java"), "#!/bin/sh\necho \"$LC_ALL\"\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();

        ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), "status").redirectErrorStream(true);
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME",
                        release.toString(),
                        "TMPDIR",
                        release.resolve("missing").toString()));
        Process process = builder.start();

        assertThat(process.getInputStream()).hasContent("C.UTF-8");
        assertThat(process.waitFor()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"changes,512", "risk watch,768", "load,128", "status,256"})
    void leavesMostOfASmallHeapToTheOldGeneration(String command, int heapMb, @TempDir Path release) throws Exception {
        Files.createDirectory(release.resolve("lib"));
        Path profiles = Files.createDirectories(release.resolve("bin/jvm"));
        try (Stream<Path> files = Files.list(Path.of("../bin/jvm"))) {
            for (Path file : files.toList()) {
                Files.copy(file, profiles.resolve(file.getFileName()));
            }
        }
        Path launcher = Files.copy(Path.of("../bin/ruthven"), release.resolve("bin/ruthven"));
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", "bash \"$0\" " + command, launcher.toString());
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME",
                        System.getProperty("java.home"),
                        "TMPDIR",
                        release.resolve("missing").toString(),
                        "RUTHVEN_JAVA_OPTIONS",
                        "-Xms32m -Xmx" + heapMb + "m -XX:+PrintFlagsFinal -version"));

        // The messages of the JVM, such as that of an OutOfMemoryError, must stay out of standard output.
        Path output = release.resolve("output");
        Process process = builder.redirectOutput(output.toFile()).start();
        String messages = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(messages).isZero();
        Matcher youngBytes = Pattern.compile(" MaxNewSize += (\\d+)").matcher(messages + Files.readString(output));
        assertThat(youngBytes.find()).isTrue();
        assertThat(Long.parseLong(youngBytes.group(1))).isLessThan((long) heapMb << 19);
        assertThat(output).isEmptyFile();
    }
}
