package io.ruthven.cli.risk;

import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The calculator for the current contents of the market data files. Thread-safe. */
final class CurrentModel {
    /** A file that was rewritten in place counts as complete once it has been unchanged for this long. */
    private static final long MIN_UNCHANGED_MS = 1000;

    private final MarketDataFiles files;
    private final RiskSettings settings;
    private final RetiredInstruments retired;

    private List<Map<String, Object>> fileVersions;
    private RiskCalculator calculator;

    /** Reads the market data, and throws if it is unreadable. */
    CurrentModel(MarketDataFiles files, RiskSettings settings, RetiredInstruments retired) throws IOException {
        this.files = files;
        this.settings = settings;
        this.retired = retired;
        fileVersions = readFileVersions(files);
        calculator = new RiskCalculator(new MarketData(files), settings, retired);
    }

    /** Reads the files again if one has changed. */
    synchronized RiskCalculator getCalculator() throws IOException {
        List<Map<String, Object>> versions = readFileVersions(files);
        if (versions.equals(fileVersions)) {
            return calculator;
        }
        if (isAnyFileRewritten(fileVersions, versions)) {
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, MIN_UNCHANGED_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
        MarketData changedData = new MarketData(files);
        if (isAnyFileRewritten(versions, readFileVersions(files))) {
            throw new MissingDataException(
                    "a market data file is still being written; replace it by renaming a complete file");
        }
        calculator = new RiskCalculator(changedData, settings, retired);
        fileVersions = versions;
        return calculator;
    }

    /** Returns whether a file has changed without being replaced. */
    private static boolean isAnyFileRewritten(List<Map<String, Object>> earlier, List<Map<String, Object>> later) {
        return IntStream.range(0, earlier.size())
                .anyMatch(index -> !earlier.get(index).equals(later.get(index))
                        && Objects.equals(
                                earlier.get(index).get("fileKey"),
                                later.get(index).get("fileKey")));
    }

    private static List<Map<String, Object>> readFileVersions(MarketDataFiles files) throws IOException {
        List<Map<String, Object>> versions = new ArrayList<>();
        for (Path file : files.listFiles().values()) {
            versions.add(Files.readAttributes(file, "fileKey,size,lastModifiedTime"));
        }
        return versions;
    }
}
