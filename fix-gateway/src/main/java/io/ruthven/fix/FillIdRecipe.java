package io.ruthven.fix;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.IdRecipe;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The parts of a fill ID: tags, {@link #DIRECTION} and {@link #ORDER}. */
record FillIdRecipe(List<Integer> parts) {
    /** Side (54) as 1 for every buy and 2 for every sell. */
    static final int DIRECTION = -1;

    /** OrderID (37), if the report states one. */
    static final int ORDER = -2;

    /** Buy and buy minus. */
    static final List<String> BUY_SIDES = List.of("1", "3");

    /** Sell, sell short, sell short exempt and sell plus. */
    static final List<String> SELL_SIDES = List.of("2", "5", "6", "4");

    /** The default of releases up to 0.3.0. */
    static final FillIdRecipe SIDE_CODES = new FillIdRecipe(List.of(Tags.EXEC_ID, Tags.SIDE));

    /** The word at index i stands for the part -1 - i. */
    private static final List<String> WORDS = List.of("direction", "order");

    /** Leaves room for the number of a leg. */
    private static final int MAX_UNHASHED_LENGTH = FillId.MAX_TEXT_LENGTH - "#1024".length();

    private static final int HASH_LENGTH = 8;

    static FillIdRecipe parse(String text) {
        List<Integer> parts = Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .map(part -> WORDS.contains(part) ? -1 - WORDS.indexOf(part) : GatewaySettings.parseTag(part))
                .toList();
        if (!parts.contains(Tags.EXEC_ID) || text.length() > IdRecipe.MAX_TEXT_BYTES) {
            throw new IllegalArgumentException("expected a list that includes " + Tags.EXEC_ID + ", of at most "
                    + IdRecipe.MAX_TEXT_BYTES + " characters");
        }
        return new FillIdRecipe(parts);
    }

    /** Returns whether a venue that repeats an execution with another Side code gives it another ID. */
    boolean hasAliases() {
        return parts.contains(Tags.SIDE);
    }

    IdRecipe toLoggedRecipe() {
        return new IdRecipe(toString(), hasAliases());
    }

    /** Returns the Side code in the ID of a report with {@code side}. */
    String convertSide(String side) {
        List<String> sides = listEquivalentSides(side);
        return hasAliases() || sides.isEmpty() ? side : sides.get(0);
    }

    /** Returns the codes with the direction of {@code side}, if it has one. */
    static List<String> listEquivalentSides(String side) {
        if (BUY_SIDES.contains(side)) {
            return BUY_SIDES;
        }
        return SELL_SIDES.contains(side) ? SELL_SIDES : List.of();
    }

    /** Returns the ID of {@code body} with the stated values of ExecID and Side. An empty {@code sideCode} is an error. */
    String formatId(FieldList body, String executionId, String sideCode) {
        String orderId = parts.contains(ORDER) ? ReportChecks.findId(body, Tags.ORDER_ID) : "";
        String text = joinParts(body, executionId, sideCode, orderId);
        boolean needsHash = (text.length() > MAX_UNHASHED_LENGTH && orderId.length() > HASH_LENGTH)
                || orderId.chars().anyMatch(character -> character < ' ' || character > '~');
        if (!needsHash) {
            return text;
        }
        String hash = Sha256.computeHex(orderId.getBytes(StandardCharsets.ISO_8859_1));
        return joinParts(body, executionId, sideCode, hash.substring(0, HASH_LENGTH));
    }

    /** Returns the index of the Side code in the result of {@link #formatId}, or 0 if it has none. */
    int findSideIndex(FieldList body, String executionId) {
        return Math.max(0, formatId(body, executionId, "\0").indexOf('\0'));
    }

    @Override
    public String toString() {
        return parts.stream()
                .map(part -> part < 0 ? WORDS.get(-1 - part) : part.toString())
                .collect(Collectors.joining(","));
    }

    private String joinParts(FieldList body, String executionId, String sideCode, String orderId) {
        StringJoiner text = new StringJoiner(":");
        for (int part : parts) {
            String value = switch (part) {
                case Tags.EXEC_ID -> executionId;
                case Tags.SIDE, DIRECTION -> sideCode.isEmpty() ? body.getText(Tags.SIDE) : sideCode;
                case ORDER -> orderId;
                default -> body.getText(part);
            };
            if (!value.isEmpty()) {
                text.add(value);
            }
        }
        return text.toString();
    }
}
