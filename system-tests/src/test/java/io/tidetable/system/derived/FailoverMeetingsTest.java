package io.tidetable.system.derived;

class FailoverMeetingsTest extends FailoverMeetings {
    FailoverMeetingsTest() {
        super("main");
    }
}
