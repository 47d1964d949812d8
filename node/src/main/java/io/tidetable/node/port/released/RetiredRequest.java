package io.tidetable.node.port.released;

import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Tag;

/** The requests of release 0.6.0 that wrapped another request. Each has become an option of that request. */
sealed interface RetiredRequest {
    Request current();

    @Tag(0x264b)
    record ReadCopy(Request.Read read) implements RetiredRequest {
        @Override
        public Request current() {
            return read.from(ReadOptions.Copy.BORROWED);
        }
    }

    @Tag(0x05f0)
    record ReadOwn(Request.Read read, String account) implements RetiredRequest {
        @Override
        public Request current() {
            return read.showing(ReadOptions.Updates.OWN, account);
        }
    }

    @Tag(0xff66)
    record ReadOwnOrStale(Request.Read read, String account) implements RetiredRequest {
        @Override
        public Request current() {
            return read.showing(ReadOptions.Updates.OWN_OR_STALE, account);
        }
    }

    @Tag(0x4417)
    record ReadStandby(Request.Read read, boolean own, String account) implements RetiredRequest {
        @Override
        public Request current() {
            Request.Read ofStandby = read.from(ReadOptions.Copy.STANDBY);
            return own ? ofStandby.showing(ReadOptions.Updates.OWN, account) : ofStandby;
        }
    }

    @Tag(0x3dc8)
    record UpdateBefore(Request.Update update, long nanos) implements RetiredRequest {
        @Override
        public Request current() {
            return update.before(nanos);
        }
    }

    /** @param owners a digest of the owners that the client asks. It is not needed, since any node's answer speaks for all. */
    @Tag(0x2649)
    record AwaitSpread(Request.AwaitEpoch await, long owners) implements RetiredRequest {
        @Override
        public Request current() {
            return await;
        }
    }

    @Tag(0xf6fe)
    record ScanDeadlines(Request.Scan scan) implements RetiredRequest {
        @Override
        public Request current() {
            return new Request.Scan(scan.id(), scan.scan(), scan.table(), scan.partition(), scan.page(), true);
        }
    }
}
