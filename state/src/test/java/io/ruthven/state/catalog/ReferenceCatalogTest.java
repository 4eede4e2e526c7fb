package io.ruthven.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class ReferenceCatalogTest {
    @Test
    void rowScalesStayCorrectWhileTheCatalogGrows() {
        ReferenceCatalog catalog = new ReferenceCatalog();
        for (int count = 1; count <= 300; count++) {
            catalog.putInstrument(
                    new Instrument(count << 22, "S" + count, "USD", new BigDecimal("0.5"), count % 5, count % 7));
            for (int number = 1; number <= count; number++) {
                assertThat(catalog.copy().getRowScales(number << 22))
                        .isEqualTo(new RowScales(number % 7, number % 7 + number % 5 + 1));
            }
        }
    }
}
