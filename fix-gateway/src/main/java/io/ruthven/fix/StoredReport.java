package io.ruthven.fix;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;

/**
 * An entry of the {@link GatewayStore}.
 *
 * @param message a FIX message; for a gap, the range of sequence numbers
 */
public record StoredReport(String message, String reason) {
    /** Returns the name by which an operator dismisses this entry. Equal messages share it. */
    public String getId() {
        UUID digest = UUID.nameUUIDFromBytes(message.getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().toHexDigits(digest.getMostSignificantBits());
    }
}
