package io.ruthven.risk.scenario;

/** Tells the name of a retired instrument from a misspelt one. It is asked only about names that a cut does not define. */
public interface RetiredInstruments {
    RetiredInstruments NONE = new RetiredInstruments() {
        @Override
        public boolean containsId(int instrumentId) {
            return false;
        }

        @Override
        public boolean containsSymbol(String symbol) {
            return false;
        }
    };

    boolean containsId(int instrumentId);

    /** Ignores letter case. */
    boolean containsSymbol(String symbol);
}
