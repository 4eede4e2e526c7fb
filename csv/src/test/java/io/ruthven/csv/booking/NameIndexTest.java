package io.ruthven.csv.booking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Symbols;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NameIndexTest {
    @ParameterizedTest
    @CsvSource({
        "AAPL,aapl,true",
        "AAPL,Aapl,true",
        "IBM US Equity,IBM US EQUITY,true",
        "BCpC,BCpC,true",
        "BCpC,bcpc,true",
        "BCPC,BCpC,false",
        "BCpC,BCPC,false",
        "TYP,TYp,false",
        "FR,Fr,false"
    })
    void ignoresOnlyInsignificantLetterCaseOfASymbol(String defined, String requested, boolean isFound) {
        NameIndex index = new NameIndex("instrument", Symbols::isSameSymbol);
        index.addName(defined, 1);

        assertThat(index.findNumber(requested).isPresent()).isEqualTo(isFound);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5, 5000})
    void findsExactlyTheAddedNames(int nameCount) {
        NameIndex index = new NameIndex("account");
        // "Aa" and "BB" have the same hash code.
        IntStream.range(0, nameCount).forEach(number -> index.addName("Aa" + number, Integer.MAX_VALUE - number));

        for (int number = 0; number < nameCount; number++) {
            assertThat(index.findNumber("Aa" + number)).hasValue(Integer.MAX_VALUE - number);
            assertThat(index.findNumber("BB" + number)).isEmpty();
        }
        index.addName("Aa", 1);
        assertThat(index.findNumber("Aa")).hasValue(1);
        index.addName("Aa", 2);
        assertThatThrownBy(() -> index.findNumber("Aa")).hasMessageContaining("ambiguous");
    }
}
