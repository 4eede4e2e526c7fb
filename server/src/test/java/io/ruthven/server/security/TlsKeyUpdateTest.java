package io.ruthven.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.Security;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The JDK reads its key limit once, so the transfer has its own process. */
public class TlsKeyUpdateTest {
    @Test
    @Timeout(120)
    void streamFromBoringSslOutlastsTheKeyLimitOfTheJdk() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TlsKeyUpdateTest.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) throws Exception {
        Security.setProperty("jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^27, ChaCha20-Poly1305 KeyUpdate 2^27");
        TlsEngineTest pairing = new TlsEngineTest(false, true);
        try {
            pairing.receiveStream(1 << 20, 200);
        } finally {
            pairing.closePlatforms();
        }
    }
}
