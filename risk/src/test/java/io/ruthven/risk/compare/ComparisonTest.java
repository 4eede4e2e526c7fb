package io.ruthven.risk.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.ruthven.csv.CsvOptions;
import io.ruthven.export.TestBook;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.compare.Reconciliation.Break;
import io.ruthven.risk.compare.Reconciliation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
    private final TestBook book = new TestBook();
    private final Instrument stock = book.addStock("IBM", "1");
    private final Instrument coin = book.addInstrument("BTC", "USD", "1", 8, "1");

    @TempDir
    Path directory;

    @BeforeEach
    void addRows() {
        book.addRow(book.addAccount(""), stock, "100", "-1000");
        book.addRow(1, coin, "-0.5", "20");
        book.addRow(book.addAccount(""), stock, "0", "7");
        book.addRow(book.addAccount(""), stock, "5", "-50");
    }

    @Test
    void diffListsChangedAddedAndRemovedRows() {
        Cut before = book.renderCut();
        book.addRow(1, coin, "0", "0.25");
        book.addRow(3, coin, "0", "0");
        Cut after = book.renderCut();

        assertThat(new CutDiff(before, after).streamChanges())
                .extracting(
                        CutDiff.Change::accountId,
                        CutDiff.Change::kind,
                        change -> change.to().cash().doubleValue())
                .containsExactly(tuple(1, CutDiff.Kind.CHANGED, 20.25), tuple(3, CutDiff.Kind.ADDED, 0.0));
        assertThat(new CutDiff(after, before).streamChanges())
                .extracting(CutDiff.Change::kind)
                .containsExactly(CutDiff.Kind.CHANGED, CutDiff.Kind.REMOVED);
        assertThat(new CutDiff(after, after).streamChanges()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "account_id,instrument_id,quantity\n1,1,60\n3,1,5\n1,2,-0.50\n1,1,40\n2,2,0\n",
                "Account;Symbol;Side;Qty\naccount-1;ibm;Long;100\naccount-1;BTC;SHORT;0,5\naccount-3;IBM;L;5\n",
                "account,symbol,quantity,LevelOfDetail\n1,IBM,100,SUMMARY\n1,IBM,70,LOT\n1,IBM,30,LOT\n1,BTC,-0.5,LOT\n3,IBM,5,\n",
                "account,symbol,long,short\n1,IBM,120,20\n1,BTC,,0.5\n3,IBM,5,\n"
            })
    void equalPositionsHaveNoBreaks(String csv) throws IOException {
        Reconciliation reconciliation = reconcileCsv(csv, false);

        assertThat(reconciliation.breaks()).isEmpty();
        assertThat(reconciliation.matchedCount()).isEqualTo(3);
    }

    @Test
    void quantityMustAgreeWithLongAndShort() throws IOException {
        for (String csv : new String[] {
            "account,symbol,long,short,quantity\n3,IBM,0,5,5\n", "account,symbol,short,quantity\n3,IBM,5,5\n"
        }) {
            assertThatThrownBy(() -> reconcileCsv(csv, true)).hasMessageContaining("long minus short is -5");
        }
        assertThat(reconcileCsv("account,symbol,long,short,quantity\n3,IBM,7,2,5\n", true)
                        .breaks())
                .isEmpty();
    }

    @Test
    void linesOfOnePositionMayDifferInSpelling() throws IOException {
        String csv = """
                account,symbol,quantity,level_of_detail
                account-3,IBM,5,SUMMARY
                ACCOUNT-3,ibm,5,LOT
                account-3,OTHER,5,SUMMARY
                account-3,other,-5,SUMMARY
                """;
        assertThat(reconcileCsv(csv, true).breaks()).isEmpty();
    }

    @Test
    void comparesCashWhereTheStatementHasIt() throws IOException {
        String csv =
                "account,symbol,quantity,cash\n1,IBM,60,-600\n1,IBM,40,-400\n1,BTC,-0.5,\n2,IBM,0,8\n3,IBM,5,-51\n";
        assertThat(reconcileCsv(csv, false).breaks())
                .extracting(Break::kind, Break::accountId)
                .containsExactly(tuple(Kind.CASH_DIFFERS, 2), tuple(Kind.CASH_DIFFERS, 3));
    }

    @Test
    void everyKindOfBreakIsListed() throws IOException {
        String csv = "account,symbol,quantity\n1,IBM,99\n1,BTC,-0.5\n2,IBM,1\n2,XYZ,1\nother,IBM,1\n";

        assertThat(reconcileCsv(csv, false).breaks())
                .extracting(Break::kind, Break::account, Break::symbol)
                .containsExactly(
                        tuple(Kind.UNKNOWN_ACCOUNT, "other", "IBM"),
                        tuple(Kind.QUANTITY_DIFFERS, "account-1", "IBM"),
                        tuple(Kind.UNKNOWN_INSTRUMENT, "account-2", "XYZ"),
                        tuple(Kind.MISSING_IN_CUT, "account-2", "IBM"),
                        tuple(Kind.MISSING_AT_BROKER, "account-3", "IBM"));
        assertThat(reconcileCsv(csv, true).breaks())
                .extracting(Break::kind)
                .hasSize(4)
                .doesNotContain(Kind.MISSING_AT_BROKER);
    }

    @Test
    void missingAndContradictoryQuantitiesAreRefused() {
        assertThatThrownBy(() -> reconcileCsv("account,symbol,long\n1,IBM,1\n", false))
                .hasMessageContaining("expected the column quantity");
        assertThatThrownBy(() -> reconcileCsv("account,symbol,side,quantity\n1,IBM,long,-1\n", false))
                .hasMessageContaining("cannot be negative");
    }

    @Test
    void accountsOfALargeBookResolveByIdAndName() throws IOException {
        Instrument stock = book.addStock("WIDE", "1");
        int lastId = 0;
        for (int index = 0; index < 3000; index++) {
            lastId = book.addAccount("");
            book.addRow(lastId, stock, "1", "0");
        }

        Reconciliation byName =
                reconcileCsv("account,symbol,quantity\nACCOUNT-2500,WIDE,1\n2600,WIDE,1\n9999,WIDE,1\n", true);
        Reconciliation byBoth =
                reconcileCsv("account_id,account_name,symbol,quantity\n2500.0,account-2500,WIDE,1\n", false);

        assertThat(byName.matchedCount()).isEqualTo(2);
        assertThat(byName.breaks()).extracting(Break::kind).containsExactly(Kind.UNKNOWN_ACCOUNT);
        assertThat(byBoth.matchedCount()).isEqualTo(1);
        assertThat(byBoth.breaks()).last().extracting(Break::account).isEqualTo("account-" + lastId);
    }

    private Reconciliation reconcileCsv(String csv, boolean listedAccountsOnly) throws IOException {
        Cut cut = book.renderCut();
        Path file = Files.writeString(directory.resolve("broker.csv"), csv);
        return Reconciliation.reconcileCut(
                cut, BrokerStatement.readStatement(file, new CsvOptions(null, null), cut), listedAccountsOnly);
    }
}
