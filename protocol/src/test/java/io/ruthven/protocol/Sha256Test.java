package io.ruthven.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class Sha256Test {
    @Test
    void hmacEqualsThatOfTheJdk() throws GeneralSecurityException {
        Random random = new Random(1);
        Mac mac = Mac.getInstance("HmacSHA256");
        for (int keyLength = 1; keyLength <= 200; keyLength++) {
            byte[] key = new byte[keyLength];
            byte[] message = new byte[200 - keyLength];
            random.nextBytes(key);
            random.nextBytes(message);
            mac.init(new SecretKeySpec(key, mac.getAlgorithm()));

            assertThat(Sha256.computeHmac(key, message)).isEqualTo(mac.doFinal(message));
        }
    }
}
