package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.http.Browser;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MonitorPageTest {
    @TempDir
    Path directory;

    @TempDir
    Path browserHome;

    @Test
    void deskDrillsDownFromABreachToAFillAndSeesEveryOutage() throws Exception {
        try (SmallBook book = new SmallBook(directory);
                Browser browser = new Browser(browserHome)) {
            book.applyCommand(book.createFill(1, 1, 10));
            book.cluster.runJson(
                    "eod",
                    "--trade-date",
                    SmallBook.TRADE_DATE,
                    "--output-directory",
                    directory.resolve("eod"),
                    "--confirm");
            String limits = "scope,key,measure,limit,name\ndesk," + SmallBook.DESK + ",daily_loss,500,<u>loss</u>\n";
            Path limitsFile = book.cluster.writeCsv("limits", limits);
            try (RunningMonitor monitor = new RunningMonitor(book.cluster, "--limits", limitsFile)) {
                browser.openPage(monitor.getUrl());
                browser.waitForText("#state", "Stale marks");
                book.loadMarks("100", null);
                browser.waitForText("#state", "Live");

                checkDrillDown(book, browser);

                Files.writeString(limitsFile, limits + "desk,<s>x</s>,daily_loss,1,\n");
                browser.waitForText("#limits-error", "line 3, field key, value '<s>x</s>'");
                assertThat(browser.evaluateScript("document.querySelectorAll('img, b, i, u, s').length"))
                        .isEqualTo("0");
                assertThat(browser.evaluateScript("document.documentElement.scrollWidth"))
                        .isEqualTo(Integer.toString(Browser.WIDTH_PIXELS));

                book.cluster.getCluster().kill();
                browser.waitForText("#detail", "Cluster lost");
                assertThat(browser.evaluateScript("getComputedStyle(document.querySelector('main')).opacity"))
                        .isEqualTo("0.4");
            }
            browser.waitForText("#detail", "Monitor unreachable");
        }
    }

    private static void checkDrillDown(SmallBook book, Browser browser) throws Exception {
        LocalDate today = SmallBook.TRADE_DATE.plusDays(1);
        Execution sale = new Execution(2, 2, BigDecimal.valueOf(-30), BigDecimal.valueOf(20), 0);
        book.applyCommand(new Fill(new FillId(today, 1, "<b>kept</b>"), sale));
        book.applyCommand(new Fill(new FillId(today, 1, "wrong"), sale));
        book.applyCommand(new Cancel(new FillId(today, 1, "undo"), new FillId(today, 1, "wrong")));

        browser.waitForText("#profit_since_eod", "-900");
        browser.waitForText("#breach-count", "1");
        browser.waitForText("#limits", "breach\tdesk · " + SmallBook.DESK + "\tdaily loss\t900.00\t–\t500.00\t180%");
        browser.waitForText("#limits", "<u>loss</u>");
        browser.waitForText("#groups", SmallBook.DESK + "\t-900.00\t-900.00\t2,500.00\t-500.00\t2");
        RunningMonitor.waitUntil(() -> readChartLabels(browser), labels -> labels.contains("-900"));
        assertThat(browser.evaluateScript("document.querySelector('#chart-title').innerText"))
                .isEqualTo("Day's profit");

        browser.clickElement("#group-by option[value=sector]");
        browser.waitForText("#groups", "Energy\t–\t0.00\t1,000.00");
        browser.clickElement("#limits a[href]");
        browser.waitForText("#groups", SmallBook.ACCOUNT + "\t-900.00");
        browser.clickElement("#groups a[href]");
        browser.waitForText("#groups", SmallBook.SYMBOL + "\t-30\tUSD\t50\t600.00\t-1,500.00\t-900.00");
        browser.clickElement("#groups a[href]");
        browser.waitForText("#groups", "cancel\t30\t–\t-600.00\t" + today + "/1/undo\t" + today + "/1/wrong");
        browser.waitForText("#groups", "sell\t-30\t20\t600.00\t" + today + "/1/<b>kept</b>");
        browser.waitForText("#path", SmallBook.SYMBOL + ": bookings");
    }

    private static String readChartLabels(Browser browser) {
        try {
            return browser.evaluateScript("document.querySelector('#chart:has(path)')?.textContent");
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }
}
