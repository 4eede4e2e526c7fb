package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.Slices;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected bytes follow docs/wire-protocol.md and docs/sharding-formats.md. */
class BatchCommandTest {
    private static final HexFormat HEX = HexFormat.of();

    @Test
    void openingRowsHaveTheDocumentedBytesWhateverTheScalesOfTheInput() {
        OpeningRows rows = new OpeningRows.Builder()
                .addRow(7, 300, 1000, 1, -12_500, 4)
                .addRow(7, 301, new BigDecimal("0.50"), BigDecimal.ZERO)
                .addRow(9, 1, BigDecimal.ZERO, new BigDecimal("18446744073709551616"))
                .takeRows();
        ByteWriter writer = new ByteWriter();
        rows.encode(writer);

        assertThat(HEX.formatHex(writer.toByteArray()))
                .isEqualTo("13" + "d9040702c801f901" + "02250a00" + "0302bf05000002");
        assertThat(OpeningRows.decode(new ByteReader(writer.toByteArray()))).isEqualTo(rows);
    }

    /** No account, a repeated instrument, a repeated account, trailing zeros, a needless high word, and a truncated row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "02000000",
                "030100000000000000",
                "03010000000500000000",
                "0301251400",
                "0301010014",
                "0301bf05000200",
                "03010000"
            })
    void rowsThatAreNotCanonicalAreMalformed(String hex) {
        byte[] encoded = new ByteWriter().writeBytes(HEX.parseHex(hex)).toByteArray();

        assertThatThrownBy(() -> OpeningRows.decode(new ByteReader(encoded)))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void accountsShareTheirLeadingBytesEvenWithinACharacter() {
        List<Account> accounts = List.of(new Account(7, "a\u00e9", "d"), new Account(5, "a\u00e8", "d"));
        PutAccounts.Builder builder = new PutAccounts.Builder();
        accounts.forEach(builder::tryAddAccount);
        byte[] bytes = builder.takeCommand().toBytes();

        assertThat(HEX.formatHex(bytes)).isEqualTo("105f" + "0e000361c3a9000164" + "030201a80100");
        assertThat(((PutAccounts) Command.decode(new ByteReader(bytes))).listAccounts())
                .isEqualTo(accounts);
    }

    /** No account, ID 0, an empty name, and a prefix that the previous name lacks. */
    @ParameterizedTest
    @ValueSource(strings = {"5f", "5f000001610000", "5f0200000000", "5f020101610000"})
    void invalidAccountsAreMalformed(String hex) {
        byte[] bytes = HEX.parseHex(hex);

        assertThatThrownBy(() -> Command.decodeUnframed(bytes, 0, bytes.length))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void changeDigestFollowsItsDefinition() {
        long factor = 0x9E3779B97F4A7C15L;
        long key = (7L << 32) + 300;
        ChangeDigests digests = new ChangeDigests();
        digests.putAccount(new Account(7, "abcde", ""));
        digests.addDelta(key, -5, 9 << 8 | 2, 100, 0, 1);
        digests.removeRow(key);

        long expected = 0;
        for (long term : new long[] {7 * factor + (4L << 56), 5, 0x0061_0062_0063_0064L, 0x65, 0}) {
            expected = Slices.mixBits(expected + term);
        }
        expected += Slices.mixBits(key * factor + (1L << 56) + (9L << 40) + (2L << 32) + 0xFFFF_FFFBL);
        expected += Slices.mixBits(key * factor + (2L << 56));
        assertThat(digests.getSliceDigest(20, Slices.BUCKET_COUNT)).isEqualTo(expected);
    }
}
