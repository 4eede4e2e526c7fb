package io.ruthven.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compiles and runs the program in docs/gateway-guide.md, and compares its output with the guide's. */
@Timeout(180)
class GatewayGuideTest {
    @Test
    void examplePrintsDocumentedOutput(@TempDir Path directory) throws Exception {
        String guide = Files.readString(Path.of("../docs/gateway-guide.md"));
        Path source = Files.writeString(directory.resolve("Gateway.java"), extractBlock(guide, "java"));
        // After an election the client would resend, and print a first submission as a duplicate.
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT.withServerSetting("election_timeout_ms", "2000");
        try (ClusterFixture cluster = ClusterFixture.start(directory, settings)) {
            cluster.loadCsv("accounts", "account_id,name\n7,seven\n").assertExitStatus(0);
            cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,A,1\n2,B,1\n")
                    .assertExitStatus(0);
            String config = cluster.runJson("credential", "issue", "cme", "--role", "gateway", "--sources", 1)
                    .get("config")
                    .asString();

            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            Process process = new ProcessBuilder(
                            java, "-cp", System.getProperty("java.class.path"), source.toString(), config)
                    .redirectErrorStream(true)
                    .start();
            assertThat(process.getInputStream()).hasContent(extractBlock(guide, "text"));
            assertThat(process.waitFor()).isZero();
        }
    }

    private static String extractBlock(String markdown, String language) {
        Matcher block =
                Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL).matcher(markdown);
        assertThat(block.find()).isTrue();
        return block.group(1);
    }
}
