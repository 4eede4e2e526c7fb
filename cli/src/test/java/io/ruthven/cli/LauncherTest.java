package io.ruthven.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
