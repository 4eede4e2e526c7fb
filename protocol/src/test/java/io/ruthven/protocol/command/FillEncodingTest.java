package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class FillEncodingTest {
    private static final LocalDate DATE = LocalDate.of(2026, 3, 2);
    private static final String UUID_TEXT = "123e4567-e89b-42d3-a456-426614174000";

    @Property(seed = "1")
    void primitiveEncoderMatchesRecord(
            @ForAll long highBits,
            @ForAll long lowBits,
            @ForAll @LongRange(min = -Long.MAX_VALUE) long amount,
            @ForAll @IntRange(max = 18) int scale,
            @ForAll long timeMicros) {
        FillId id = new FillId(DATE, 65_535, new UUID(highBits, lowBits).toString());
        Fill fill = new Fill(
                id,
                new Execution(
                        7,
                        Integer.MAX_VALUE,
                        BigDecimal.valueOf(amount, scale),
                        BigDecimal.valueOf(-amount, 18 - scale),
                        timeMicros));
        ByteWriter writer = new ByteWriter();
        new FillEncoder()
                .setUuid(id.getEpochDay(), id.source(), highBits, lowBits)
                .setRow(7, Integer.MAX_VALUE)
                .setQuantity(amount, scale)
                .setPrice(-amount, 18 - scale)
                .setTimeMicros(timeMicros)
                .encode(writer);

        assertThat(writer.toByteArray()).isEqualTo(fill.toBytes());
        assertThat(Command.decode(new ByteReader(fill.toBytes()))).isEqualTo(fill);
    }

    @Test
    void idsKeepTheirExactText() {
        for (String text : List.of(
                UUID_TEXT,
                UUID_TEXT.toUpperCase(Locale.ROOT),
                UUID_TEXT.replace('b', 'B'),
                UUID_TEXT.replace('a', 'g'),
                UUID_TEXT.replace('-', '0'),
                UUID_TEXT.replaceAll("[a-f]", "1"),
                "007",
                " ",
                "~".repeat(64))) {
            FillId id = new FillId(DATE, 1, text);
            assertThat(FillId.decode(new ByteReader(id.toBytes()))).isEqualTo(id);
        }
    }

    @Test
    void typicalFillTakesAtMostFortyBytes() {
        long timeMicros = Instant.parse("2026-03-02T14:30:00Z").toEpochMilli() * 1000;
        Execution execution =
                new Execution(39_999, 11_999, new BigDecimal("-1500"), new BigDecimal("187.43"), timeMicros);
        assertThat(new Fill(new FillId(DATE, 30, UUID_TEXT), execution).toBytes())
                .hasSizeLessThanOrEqualTo(40);
    }

    @Test
    void textIsPackedExactlyIfItIsAUuidInOneLetterCase() {
        String uuidPattern = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
        for (String base : List.of(UUID_TEXT, UUID_TEXT.toUpperCase(Locale.ROOT), new UUID(0, 0).toString())) {
            for (int index = 0; index < base.length(); index++) {
                for (char character = ' '; character <= '~'; character++) {
                    String text = base.substring(0, index) + character + base.substring(index + 1);
                    boolean isUuid = text.matches(uuidPattern) || text.matches(uuidPattern.toUpperCase(Locale.ROOT));

                    byte[] bytes = new FillId(DATE, 1, text).toBytes();

                    assertThat(bytes).as(text).hasSize(isUuid ? 21 : 41);
                    assertThat(FillId.decode(new ByteReader(bytes)).text()).isEqualTo(text);
                }
            }
        }
    }

    @Test
    void unpackedUuidIsMalformedBecauseItWouldBeASecondIdentity() {
        byte[] bytes = createFill(1, UUID_TEXT.replace('a', 'g'), "1").toBytes();
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("g456")] = 'a';
        assertThatThrownBy(() -> Command.decode(new ByteReader(bytes))).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void permissionsCoverCategoryAndEverySource() {
        CommandPermissions permissions =
                new CommandPermissions(category -> category == CommandType.Category.TRADE, source -> source == 1);
        Fill allowed = createFill(1, "a", "1");
        Fill forbidden = createFill(2, "a", "1");
        Cancel forbiddenCancel = new Cancel(new FillId(DATE, 2, "b"), forbidden.id());

        assertThat(Stream.of(allowed, Group.of(allowed))).allMatch(permissions::allowsCommand);
        assertThat(Stream.of(forbidden, forbiddenCancel, Group.of(allowed, forbidden), new Checkpoint()))
                .noneMatch(permissions::allowsCommand);
    }

    @Test
    void errorsNameFieldAndValue() {
        assertThatThrownBy(() -> createFill(0, "a", "1")).hasMessageContaining("source 0");
        assertThatThrownBy(() -> createFill(1, "é", "1")).hasMessageContaining("fill_id \"é\"");
        assertThatThrownBy(() -> createFill(1, "a", "1E+999999999")).hasMessageContaining("quantity 1E+999999999");
        assertThatThrownBy(() -> createFill(1, "a", "9223372036854775808")).hasMessageContaining("exceeds 64 bits");
        assertThatThrownBy(() -> createFill(1, "a", "1E-19")).hasMessageContaining("more than 18 decimals");
    }

    private static Fill createFill(int source, String text, String quantity) {
        return Fill.of(new FillId(DATE, source, text), 1, 1, new BigDecimal(quantity), BigDecimal.TEN);
    }
}
