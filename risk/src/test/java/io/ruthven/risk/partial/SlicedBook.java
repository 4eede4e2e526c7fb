package io.ruthven.risk.partial;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.List;

/** Converts a cut to format 2 with any slice count. The summaries have no digests. */
final class SlicedBook {
    private SlicedBook() {}

    static Cut divideCut(Cut cut, int sliceCount) {
        List<CutPart> reference = new ArrayList<>(SectionWriter.encodeParts(
                PieceSection.INSTRUMENTS,
                cut.decodeInstrumentEntries(),
                InstrumentEntry::getId,
                InstrumentEntry::encode));
        reference.addAll(
                SectionWriter.encodeParts(PieceSection.MARKS, cut.decodeMarks(), Mark::instrumentId, Mark::encode));
        reference.addAll(SectionWriter.encodeParts(
                PieceSection.EXCHANGE_RATES, cut.decodeExchangeRates(), ExchangeRate::encode));
        List<CutPiece> pieces =
                new ArrayList<>(List.of(new CutPiece(List.of(cut.getHeader().toPiecePart())), new CutPiece(reference)));
        List<SlicePiece> slices = new ArrayList<>();
        for (int slice = 0; slice < sliceCount; slice++) {
            CutPiece piece = renderSlice(cut, slice, sliceCount);
            int rowCount = piece.listParts(PieceSection.ROWS).stream()
                    .mapToInt(CutPart::getEntryCount)
                    .sum();
            pieces.add(piece);
            slices.add(new SlicePiece(slice, piece.computeHash(), new SliceSummary(rowCount, 0, 0)));
        }
        CutRoot root = new CutRoot(
                cut.getPosition(), pieces.get(0).computeHash(), pieces.get(1).computeHash(), slices);
        return new Cut(root, SliceRange.ofAll(sliceCount), pieces, null);
    }

    private static CutPiece renderSlice(Cut cut, int slice, int sliceCount) {
        List<CutPart> parts = new ArrayList<>(SectionWriter.encodeParts(
                PieceSection.ACCOUNTS,
                cut.decodeAccountEntries().stream()
                        .filter(entry -> Slices.getSlice(entry.getId(), sliceCount) == slice)
                        .toList(),
                AccountEntry::getId,
                AccountEntry::encode));
        RowBatch chunk = new RowBatch();
        RowCursor rows = cut.openCursor();
        for (boolean hasRow = true; hasRow; ) {
            hasRow = rows.advance();
            if (hasRow && Slices.getSlice(rows.getAccountId(), sliceCount) == slice) {
                chunk.addRow(
                        rows.getKey(),
                        rows.getQuantity(),
                        rows.getCash().high(),
                        rows.getCash().low());
            }
            if (chunk.getRowCount() >= (hasRow ? RowCodec.CHUNK_ROW_COUNT : 1)) {
                ByteWriter writer = new ByteWriter();
                PieceSection.ROWS.writePrefix(writer, chunk.getRowCount());
                RowCodec.encodeRows(chunk, writer);
                parts.add(CutPart.of(writer.toByteArray()));
                chunk.clear();
            }
        }
        return new CutPiece(parts);
    }
}
