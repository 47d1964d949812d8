package io.tidetable.system.derived;

class RestoreMeetingsInJobsTest extends RestoreMeetings {
    RestoreMeetingsInJobsTest() {
        super("club");
    }
}
