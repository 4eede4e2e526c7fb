package io.ruthven.protocol.slice;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.FeedPage;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The expected values were computed from docs/sharding-formats.md by a separate program. */
class SliceVectorsTest {
    private static final long KEY = RowKey.pack(7, 300);
    private static final PieceHash EMPTY_HASH = new CutPiece(List.of()).computeHash();
    private static final SlicePiece PIECE = new SlicePiece(0, EMPTY_HASH, new SliceSummary(1, 2, 3));

    @Test
    void bucketsAndPartBoundariesMatchVectors() {
        assertThat(IntStream.of(1, 7, Integer.MAX_VALUE).map(Slices::getBucket)).containsExactly(229, 20, 140);
        assertThat(IntStream.rangeClosed(1, 1187).filter(CutPiece::endsPart)).containsExactly(1187);
    }

    @Test
    void digestTermsMatchVectors() {
        assertThat(RowDigest.computeRowTerm(KEY, 100, -1, -1_012_500_000_000L)).isEqualTo(521800101618560502L);
        assertThat(RowDigest.computeMembershipTerm(KEY)).isEqualTo(896502519241028840L);
        assertThat(RowDigest.computeAccountTerm(new byte[] {7, 1, 'a', 0, 0}, 0, 5))
                .isEqualTo(817069001917384504L);
    }

    @Property(tries = 20_000)
    void rowTermEqualsItsDefinition(
            @ForAll long key, @ForAll long quantity, @ForAll long cashHigh, @ForAll long cashLow) {
        BigInteger cash =
                BigInteger.valueOf(cashHigh).shiftLeft(64).add(new BigInteger(Long.toUnsignedString(cashLow)));
        BigInteger sum = hashKey(key)
                .multiply(BigInteger.valueOf(quantity))
                .add(hashKey(key + Long.MIN_VALUE).multiply(cash));
        assertThat(RowDigest.computeRowTerm(key, quantity, cashHigh, cashLow))
                .isEqualTo(sum.mod(BigInteger.valueOf(RowDigest.MODULUS)).longValueExact());
    }

    @Test
    void rootMatchesVector() {
        CutRoot root = new CutRoot(9, EMPTY_HASH, EMPTY_HASH, List.of(PIECE));
        ByteWriter writer = new ByteWriter();
        root.encode(writer);
        assertThat(root.computeChecksum())
                .isEqualTo("c5b80c980932079792a4be6b70be35cd500a01fa195bf7b330579aa449148ce2");
        assertThat(CutRoot.decode(new ByteReader(writer.toByteArray()))).isEqualTo(root);
    }

    @Test
    void commandsMatchVectors() {
        String hash = "df3f619804a92fdb4057192dc43dd748ea778adc52bc498ce80524c014b81119";
        String incarnation = "01000000000000000200000000000000";
        assertBytes(new StartSharding(256), "0c468002808080808080808040");
        assertBytes(
                new WatchRows(List.of(WatchTarget.ofRow(1, 2), WatchTarget.ofInstrument(3))), "0a50020082808080100203");
        assertBytes(
                new RowValues(9, RowValues.Progress.LOADED, List.of(new RowValue(5, -1, 0, 2, 3, 4)), List.of()),
                "0c510901010501000406040000");
        assertBytes(new RegisterShard(4, "a", new UUID(1, 2), 5), "1547040161" + incarnation + "05");
        assertBytes(new AssignCopy(4, List.of(0, 255)), "0548040200ff");
        assertBytes(
                new SliceReport(9, 4, new UUID(1, 2), List.of(PIECE), 5),
                "554a0904" + incarnation + "0100" + hash
                        + "0100000000000000020000000000000003000000000000000500000000000000");
        assertBytes(new HeaderReport(9, 1, EMPTY_HASH, EMPTY_HASH), "444b0901" + hash + hash + "00");
    }

    @Test
    void feedPageMatchesVector() {
        ChangeCodec changes = new ChangeCodec(new ByteWriter());
        changes.putAccount(new Account(7, "a", ""));
        changes.setAttributes(7, new Attributes(List.of(new Attributes.Entry(1, "b"))));
        changes.addDelta(KEY, 1, 9 << 8, -1, 0, 5);
        changes.addDelta(KEY, 1 - (1 << 17), 9 << 8, -1, 0, 5);
        changes.clearOpening(KEY, 1);
        changes.removeRow(KEY);
        byte[] section = changes.writer().toByteArray();
        ByteWriter page = new ByteWriter();
        new FeedPage(4, 9, 2, true, List.of(new FeedPage.Section(3, section, 0, section.length)), null).encode(page);
        assertThat(HexFormat.of().formatHex(page.toByteArray()))
                .isEqualTo("0409020101033a" + "0307016100" + "040701010162"
                        + "052c010000070000000500000000000000ffffffff01000009" + "0007ac02fdff0f0009010a00"
                        + "0207ac020100" + "0107ac02" + "00");

        ChangeCodec copy = new ChangeCodec(new ByteWriter());
        FeedPage.decode(new ByteReader(page.toByteArray())).sections().get(0).decodeChanges(copy);
        assertThat(copy.writer().toByteArray()).isEqualTo(section);
    }

    private static void assertBytes(Command command, String expectedHex) {
        assertThat(HexFormat.of().formatHex(command.toBytes())).isEqualTo(expectedHex);
        assertThat(Command.decode(new ByteReader(command.toBytes()))).isEqualTo(command);
    }

    private static BigInteger hashKey(long key) {
        return BigInteger.valueOf((Slices.mixBits(key) >>> 4) + 1);
    }
}
