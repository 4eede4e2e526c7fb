package io.ruthven.export;

import java.util.Locale;

/** The file formats of {@code cut export} and {@code eod}. */
public enum ExportFormat {
    CSV,
    PARQUET;

    /** Returns the file name extension, with its dot. */
    public String getExtension() {
        return "." + name().toLowerCase(Locale.ROOT);
    }

    /**
     * Returns an exporter for the cut of which {@code valuation} has the reference data.
     *
     * @param sharesTypes whether the files are the parts of one table, whose Parquet types must then be equal
     */
    public Exporter createExporter(Valuation valuation, boolean sharesTypes) {
        return this == CSV
                ? CsvExporter.createExporter(valuation)
                : ParquetExporter.createExporter(valuation, sharesTypes);
    }
}
