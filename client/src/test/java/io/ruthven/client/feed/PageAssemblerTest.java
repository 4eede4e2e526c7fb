package io.ruthven.client.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageAssemblerTest {
    private final PageAssembler assembler = new PageAssembler(new Watermark(4, 2));

    @Test
    void incompleteRangeIsDeliveredAsOnePage() {
        assertThat(assembler.acceptPage(createPage(9, false, 3, "ab"))).isNull();
        assertThat(assembler.acceptPage(new FeedPage(4, 4, 2, true, List.of(), null)))
                .isNull();
        assertThat(assembler.acceptPage(createPage(9, false, 1, "c"))).isNull();
        assertThat(assembler.getWatermark()).isEqualTo(new Watermark(4, 2));

        assertThat(formatSections(assembler.acceptPage(createPage(9, true, 3, "d"))))
                .containsExactly("1:c", "3:abd");
        assertThat(assembler.getWatermark()).isEqualTo(new Watermark(9, 2));
    }

    @Test
    void anotherSourceRepeatsAnIncompleteRangeWithOtherBoundaries() {
        assembler.acceptPage(createPage(9, false, 3, "ab"));

        assembler.discardIncompleteRange();

        assembler.acceptPage(createPage(7, false, 3, "a"));
        assertThat(formatSections(assembler.acceptPage(createPage(7, true, 3, "b"))))
                .containsExactly("3:ab");
    }

    @ParameterizedTest
    @CsvSource({"3, 9, 2", "5, 9, 2", "4, 4, 2", "4, 3, 2", "4, 9, 1"})
    void pageThatDoesNotContinueTheWatermarkIsRefused(long afterPosition, long position, long term) {
        FeedPage page = new FeedPage(
                afterPosition, position, term, true, createPage(9, true, 0, "a").sections(), null);

        assertThatThrownBy(() -> assembler.acceptPage(page)).isInstanceOf(MalformedDataException.class);
        assertThat(assembler.getWatermark()).isEqualTo(new Watermark(4, 2));
    }

    @Test
    void incompleteRangeCannotChangeItsEnd() {
        assembler.acceptPage(createPage(9, false, 3, "ab"));

        assertThatThrownBy(() -> assembler.acceptPage(createPage(10, true, 3, "c")))
                .isInstanceOf(MalformedDataException.class);
    }

    private static FeedPage createPage(long position, boolean isComplete, int slice, String changes) {
        FeedPage.Section section = new FeedPage.Section(slice, changes.getBytes(US_ASCII), 0, changes.length());
        return new FeedPage(4, position, 2, isComplete, List.of(section), null);
    }

    private static List<String> formatSections(FeedPage page) {
        return page.sections().stream()
                .map(section -> section.slice() + ":"
                        + new String(section.array(), section.offset(), section.length(), US_ASCII))
                .toList();
    }
}
