package io.ruthven.cli.load;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.number.Decimals;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code load instruments}. A column that an update omits keeps its value. */
final class ReferenceDataCommands {
    private ReferenceDataCommands() {}

    /** In doubt returns true: a rejection is visible, and a reverted column is not. */
    static boolean canUpdateFields(RuthvenClient client) {
        return client.getStatus().join().findStateMachineVersion().orElse(Integer.MAX_VALUE)
                >= CommandType.UPDATE_ACCOUNT.getMinVersion();
    }

    /** Loads definitions of type {@code T}, with access to the cluster's current ones. */
    abstract static class DefinitionCommand<T> extends CsvLoadCommand {
        final Map<Integer, T> currentDefinitions = new LinkedHashMap<>();

        /** If false, a row is sent as a whole definition, which can revert a concurrent update of another column. */
        boolean canUpdateFields;

        abstract void fetchDefinitions(RuthvenClient client);

        @Override
        final ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
            fetchDefinitions(clients.get(0));
            canUpdateFields = canUpdateFields(clients.get(0));
            return super.loadFile(clients);
        }

        @Override
        final boolean definesReferenceData() {
            return true;
        }

        final <V> V mergeField(
                CsvField field, @Nullable T current, Function<T, V> property, Function<CsvField, V> parser) {
            return DefinitionFields.mergeField(
                    field,
                    current,
                    value -> currentDefinitions.values().stream().map(property).anyMatch(value::equals),
                    property,
                    parser);
        }
    }

    @Command(
            name = "instruments",
            description = {
                "Define or update instruments. A column that an update omits keeps its value.",
                "Columns: instrument_id, symbol, multiplier; optional currency (USD), price_scale (9), quantity_scale (0)."
            })
    static final class Instruments extends DefinitionCommand<Instrument> {
        private static final CsvColumn ID = CsvColumn.ofText("instrument_id");
        private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol", "ticker");

        @Mixin
        private AttributeOptions attributeOptions;

        @Override
        void fetchDefinitions(RuthvenClient client) {
            openAttributes(AttributeOwner.INSTRUMENT, attributeOptions);
            client.listInstruments()
                    .join()
                    .value()
                    .forEach(instrument -> currentDefinitions.put(instrument.id(), instrument));
        }

        @Override
        List<CsvColumn> getRequiredColumns() {
            return currentDefinitions.isEmpty() ? List.of(ID, SYMBOL, Columns.MULTIPLIER) : List.of(ID);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CsvField id = input.getField(ID);
            CsvField symbol = input.getField(SYMBOL);
            CsvField multiplier = input.getField(Columns.MULTIPLIER);
            CsvField currency = input.getField(Columns.CURRENCY);
            CsvField priceScale = input.getField(CsvColumn.ofText("price_scale"));
            CsvField quantityScale = input.getField(CsvColumn.ofText("quantity_scale"));
            Supplier<Instrument> parser = () -> {
                int instrumentId = id.getInt(1, Integer.MAX_VALUE);
                Instrument current = currentDefinitions.get(instrumentId);
                return new Instrument(
                        instrumentId,
                        mergeField(symbol, current, Instrument::symbol, CsvField::getNameText),
                        mergeField(currency, current, Instrument::currency, Instruments::parseCurrency),
                        mergeField(multiplier, current, Instrument::multiplier, CsvField::getDecimal),
                        mergeField(
                                priceScale,
                                current,
                                Instrument::priceScale,
                                field -> parseScale(field, Instrument.DEFAULT_PRICE_SCALE)),
                        mergeField(
                                quantityScale,
                                current,
                                Instrument::quantityScale,
                                field -> parseScale(field, Instrument.DEFAULT_QUANTITY_SCALE)));
            };
            Currencies.checkUnreadCurrencies(
                    input,
                    () -> Optional.of(mergeField(
                            currency,
                            currentDefinitions.get(id.getInt(1, Integer.MAX_VALUE)),
                            Instrument::currency,
                            Instruments::parseCurrency)));
            Map<UpdateInstrument.Field, CsvField> fields = Map.of(
                    UpdateInstrument.Field.SYMBOL,
                    symbol,
                    UpdateInstrument.Field.CURRENCY,
                    currency,
                    UpdateInstrument.Field.MULTIPLIER,
                    multiplier,
                    UpdateInstrument.Field.PRICE_SCALE,
                    priceScale,
                    UpdateInstrument.Field.QUANTITY_SCALE,
                    quantityScale);
            IntConsumer attributeReader = createAttributeReader(input);
            KeyedRows<Integer, Instrument> instruments = new KeyedRows<>(id);
            return () -> {
                Instrument instrument = parser.get();
                instruments.addRow(instrument.id(), instrument);
                attributeReader.accept(instrument.id());
                return canUpdateFields
                        ? new UpdateInstrument(instrument, DefinitionFields.selectStated(fields))
                        : new PutInstrument(instrument);
            };
        }

        private static String parseCurrency(CsvField field) {
            field.refuseMissingValueMarker();
            return field.isEmpty() ? Instrument.DEFAULT_CURRENCY : Currencies.parseCode(field);
        }

        private static int parseScale(CsvField field, int defaultScale) {
            return field.isEmpty() ? defaultScale : field.getInt(0, Decimals.MAX_SCALE);
        }
    }
}
