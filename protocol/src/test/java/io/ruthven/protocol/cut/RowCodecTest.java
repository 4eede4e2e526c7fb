package io.ruthven.protocol.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.number.Int128;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCodecTest {
    record Row(long key, long quantity, Int128 cash) {}

    @Test
    void encodesTheExampleOfTheFormatSpecification() {
        byte[] encoded = encodeRows(List.of(
                new Row(RowKey.pack(7, 300), 100, Int128.valueOf(-1_012_500_000_000L)),
                new Row(RowKey.pack(7, 305), -1, Int128.ZERO)));

        assertThat(HexFormat.of().formatHex(encoded)).isEqualTo("85c00478" + "070000002c01c8194f" + "0501");
    }

    @Property(seed = "1")
    void decodingInvertsEncoding(@ForAll("generateRows") List<Row> rows) {
        ByteReader reader = new ByteReader(encodeRows(rows));
        RowBatch decoded = new RowBatch();

        RowCodec.decodeRows(reader, rows.size(), decoded);

        assertThat(reader.hasRemaining()).isFalse();
        assertThat(IntStream.range(0, decoded.getRowCount())
                        .mapToObj(row -> new Row(
                                decoded.getKey(row),
                                decoded.getQuantity(row),
                                new Int128(decoded.getCashHigh(row), decoded.getCashLow(row)))))
                .isEqualTo(rows);
    }

    @Property(seed = "2", tries = 20_000)
    void exponentIsTheHighestThatDividesNarrowCash(@ForAll("generateCash") Int128 cash) {
        BigInteger value = cash.toBigInteger();
        int expectedExponent = 0;
        while (value.bitLength() < 64
                && expectedExponent < 15
                && value.mod(BigInteger.TEN.pow(expectedExponent + 1)).signum() == 0) {
            expectedExponent++;
        }

        int descriptor = Bytes.getUnsignedShort(encodeRows(List.of(new Row(RowKey.pack(1, 1), 0, cash))), 0);

        assertThat((descriptor >>> 11) & 15).isEqualTo(expectedExponent);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "first row without account, 1, 000001",
        "account 0, 1, 00800000000001",
        "negative account, 1, 0080ffffffff01",
        "instrument delta 0, 1, 00800100000000",
        "instrument above the limit, 2, 0380000001000000ffffff7f01",
        "repeated account, 2, 0080008001000000010100000002",
        "quantity of 9 bytes, 1, 24800100000001000000000000000001",
        "wide cash with exponent, 1, 408a0100000001000000000000000001",
        "truncated field, 1, 04800100000001"
    })
    void refusesInvalidRows(String description, int rowCount, String hex) {
        ByteReader reader = new ByteReader(HexFormat.of().parseHex(hex));

        assertThatThrownBy(() -> RowCodec.decodeRows(reader, rowCount, new RowBatch()))
                .as(description)
                .isInstanceOf(MalformedDataException.class);
    }

    @Provide
    Arbitrary<List<Row>> generateRows() {
        Arbitrary<Integer> ids = Arbitraries.integers().greaterOrEqual(1);
        return Combinators.combine(ids, ids, Arbitraries.longs(), generateCash())
                .as((accountId, instrumentId, quantity, cash) ->
                        new Row(RowKey.pack(accountId, instrumentId), quantity, cash))
                .list()
                .uniqueElements(Row::key)
                .map(rows ->
                        rows.stream().sorted(Comparator.comparingLong(Row::key)).toList());
    }

    @Provide
    Arbitrary<Int128> generateCash() {
        Arbitrary<Int128> round = Combinators.combine(
                        Arbitraries.longs(), Arbitraries.integers().between(0, 18))
                .as((mantissa, exponent) ->
                        Int128.valueOf(BigInteger.valueOf(mantissa).multiply(BigInteger.TEN.pow(exponent))));
        return Arbitraries.oneOf(List.of(
                round,
                Arbitraries.longs().map(Int128::valueOf),
                Combinators.combine(Arbitraries.longs(), Arbitraries.longs()).as(Int128::new)));
    }

    private static byte[] encodeRows(List<Row> rows) {
        RowBatch batch = new RowBatch();
        rows.forEach(row -> batch.addRow(row.key, row.quantity, row.cash.high(), row.cash.low()));
        ByteWriter writer = new ByteWriter(0);
        RowCodec.encodeRows(batch, writer);
        return writer.toByteArray();
    }
}
