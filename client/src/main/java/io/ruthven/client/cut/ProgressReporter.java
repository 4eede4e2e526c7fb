package io.ruthven.client.cut;

import io.ruthven.runtime.nio.NioPlatform;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the progress of one download to the application, without repeats. Its caller holds the download's lock. */
final class ProgressReporter implements Consumer<DownloadProgress> {
    private final Consumer<DownloadProgress> listener;
    private @Nullable DownloadProgress reported;

    ProgressReporter(Consumer<DownloadProgress> listener) {
        this.listener = listener;
    }

    @Override
    public void accept(DownloadProgress progress) {
        if (!progress.equals(reported)) {
            reported = progress;
            try {
                listener.accept(progress);
            } catch (Throwable e) {
                NioPlatform.reportUncaught(e);
            }
        }
    }
}
