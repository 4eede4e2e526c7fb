package io.ruthven.protocol.command;

import io.ruthven.protocol.Sha256;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The IDs under which the trades of closed dates are booked in an open date: {@code late-YYYYMMDD:ID}, or {@code
 * late-YYYYMMDD#HASH} if that is too long. The rules interpret them from state machine version 3 on.
 */
public final class RebookedIds {
    private static final String PREFIX = "late-";
    private static final Pattern DATED_PREFIX = Pattern.compile(PREFIX + "([0-9]{8})[:#]");

    private RebookedIds() {}

    /** Returns the text under which the trade {@code closedId} is rebooked. */
    public static String formatText(FillId closedId) {
        String prefix = PREFIX + closedId.tradeDate().format(DateTimeFormatter.BASIC_ISO_DATE);
        String text = prefix + ":" + closedId.text();
        if (text.length() <= FillId.MAX_TEXT_LENGTH) {
            return text;
        }
        String digest = HexFormat.of().formatHex(Sha256.createDigest().digest(closedId.toBytes()));
        return (prefix + "#" + digest).substring(0, FillId.MAX_TEXT_LENGTH);
    }

    /** Returns false if the identity encoded at {@code offset} is certainly not a rebooked one. Allocates nothing. */
    public static boolean mayBeRebooked(byte[] buffer, int offset, int length) {
        for (int index = 0; index < PREFIX.length(); index++) {
            int keyIndex = FillId.TEXT_OFFSET + 1 + index;
            if (keyIndex >= length || buffer[offset + keyIndex] != PREFIX.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the earlier trade date that the text of {@code id} names, or else the trade date of {@code id}. */
    public static int getOriginalEpochDay(FillId id) {
        Matcher prefix = matchPrefix(id);
        if (prefix == null) {
            return id.getEpochDay();
        }
        try {
            long epochDay = LocalDate.parse(prefix.group(1), DateTimeFormatter.BASIC_ISO_DATE)
                    .toEpochDay();
            return epochDay >= 0 && epochDay < id.getEpochDay() ? (int) epochDay : id.getEpochDay();
        } catch (DateTimeParseException e) {
            return id.getEpochDay();
        }
    }

    /** Returns the text of {@code id} without the prefix of a rebooking. */
    public static String getOriginalText(FillId id) {
        Matcher prefix = matchPrefix(id);
        return prefix == null ? id.text() : id.text().substring(prefix.end());
    }

    private static @Nullable Matcher matchPrefix(FillId id) {
        Matcher prefix = id.source() != FillId.BACK_OFFICE_SOURCE && id.text().startsWith(PREFIX)
                ? DATED_PREFIX.matcher(id.text())
                : null;
        return prefix != null && prefix.lookingAt() ? prefix : null;
    }
}
