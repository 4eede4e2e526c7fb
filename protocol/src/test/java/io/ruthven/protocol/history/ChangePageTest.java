package io.ruthven.protocol.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangePageTest {
    @ParameterizedTest
    @CsvSource({
        "-40, 50.25, 1",
        "0.5, -0.2, 100",
        "7, 0, 0.01",
        "2147483647, 2147483647, 1",
        "4294967295, 4294967295, 1",
        "-9223372036.854775807, 9223372036.854775807, 1",
        "0.000000000000000005, 0.000000000000000002, 0.1"
    })
    void fillRecordBecomesTheChangeOfItsPurchase(BigDecimal quantity, BigDecimal price, BigDecimal multiplier) {
        ByteWriter record = new ByteWriter();
        Fill.of(new FillId(LocalDate.of(2027, 1, 4), 1, "fill"), 3, 4, quantity, price)
                .encodeBody(record);
        FillTrailer.write(
                record, Decimals.getUnscaledLong(multiplier), multiplier.scale(), FillTrailer.packScales(18, 18), 7);
        record.writeLong(FillStamp.pack(900, 2));
        RowChange removal = new RowChange(1, 2, BigDecimal.ONE, BigDecimal.TEN, true);
        ByteWriter page = new ByteWriter();
        ChangePage.Encoder encoder = new ChangePage.Encoder(page);
        encoder.writeChange(5, 1000, removal);
        encoder.writeFill(8, new ByteReader(record.toByteArray()));
        encoder.writeFill(8, new ByteReader(record.toByteArray()));
        HistoryPage.writeEnd(page, 8, 2);

        List<List<Object>> decoded = new ArrayList<>();
        ChangePage end = ChangePage.decode(
                page.toByteArray(), (position, time, change) -> decoded.add(List.of(position, time, change)));

        List<Object> purchase = List.of(8L, 900L, RowChange.ofPurchase(3, 4, quantity, price, multiplier));
        assertThat(decoded).containsExactly(List.of(5L, 1000L, removal), purchase, purchase);
        assertThat(end).isEqualTo(new ChangePage(8, 2));
    }
}
