package io.tidetable.system.derived;

class MeetingsInMainTest extends Meetings {
    MeetingsInMainTest() {
        super("main");
    }
}
