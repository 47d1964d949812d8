package io.tidetable.system.derived;

class RestoreMeetingsTest extends RestoreMeetings {
    RestoreMeetingsTest() {
        super("main");
    }
}
