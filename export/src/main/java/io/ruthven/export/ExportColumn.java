package io.ruthven.export;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.Cut;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** One column of a cut's table. The CSV, Parquet and SQL forms all derive from these definitions. */
public sealed interface ExportColumn {
    /** The columns of {@code cut export} and {@code eod}. */
    List<ExportColumn> EXPORTED = List.of(
            new Id("account_id", Owner.ACCOUNT),
            new Id("instrument_id", Owner.INSTRUMENT),
            Text.ofInstrument("symbol", Instrument::symbol),
            Text.ofInstrument("currency", Instrument::currency),
            new RowDecimal("quantity", Amount.QUANTITY),
            new RowDecimal("cash", Amount.CASH),
            new InstrumentDecimal("mark", Term.MARK),
            new RowDecimal("profit", Amount.PROFIT),
            Text.ofAccount("account_name", Account::name),
            Text.ofAccount("desk", Account::desk),
            new InstrumentDecimal("multiplier", Term.MULTIPLIER));

    /** The columns of {@code cut publish}. SQL engines overflow when they compute the market value themselves. */
    List<ExportColumn> PUBLISHED = Stream.concat(
                    EXPORTED.stream(), Stream.of(new RowDecimal("market_value", Amount.MARKET_VALUE)))
            .toList();

    /** Returns {@code columns}, followed by one for each attribute of {@code cut}. */
    static List<ExportColumn> appendAttributes(List<ExportColumn> columns, Cut cut) {
        return appendAttributes(columns, cut.decodeAttributeNames());
    }

    static List<ExportColumn> appendAttributes(List<ExportColumn> columns, List<AttributeName> names) {
        return Stream.concat(columns.stream(), names.stream().map(Text::ofAttribute))
                .toList();
    }

    String name();

    enum Owner {
        ACCOUNT,
        INSTRUMENT
    }

    enum Term {
        MARK,
        MULTIPLIER
    }

    enum Amount {
        QUANTITY,
        CASH,
        PROFIT,
        MARKET_VALUE
    }

    /** A column whose value depends only on the row's account, or only on its instrument. */
    sealed interface Owned extends ExportColumn {
        Owner owner();
    }

    @FunctionalInterface
    interface TextReader {
        String readText(Valuation valuation, int ownerIndex);
    }

    record Id(String name, Owner owner) implements Owned {}

    record Text(String name, Owner owner, TextReader reader) implements Owned {
        static Text ofAccount(String name, Function<Account, String> field) {
            return new Text(name, Owner.ACCOUNT, (valuation, index) -> field.apply(valuation.getAccount(index)));
        }

        static Text ofAttribute(AttributeName attribute) {
            Owner owner = attribute.kind() == AttributeOwner.ACCOUNT ? Owner.ACCOUNT : Owner.INSTRUMENT;
            return new Text(
                    attribute.name(),
                    owner,
                    (valuation, index) -> valuation.getAttributes(owner, index).getValue(attribute.index()));
        }

        static Text ofInstrument(String name, Function<Instrument, String> field) {
            return new Text(
                    name,
                    Owner.INSTRUMENT,
                    (valuation, index) -> field.apply(valuation.getInstruments().get(index)));
        }
    }

    record InstrumentDecimal(String name, Term term) implements Owned {
        @Override
        public Owner owner() {
            return Owner.INSTRUMENT;
        }
    }

    record RowDecimal(String name, Amount amount) implements ExportColumn {}
}
