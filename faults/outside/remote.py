"""The options by which a script reaches a cluster that runs elsewhere."""
import pathlib

from .commands import Commands
from .connections import Access


def add_options(parser):
    parser.add_argument("--connect", required=True, metavar="HOST:PORT,...", help="every node, by its base port")
    parser.add_argument("--ca", help="the authority to trust; turns TLS on")
    parser.add_argument("--credentials", type=pathlib.Path, help="a file of ACCOUNT:SECRET")


def way_in(options, addresses, record):
    access = Access(tuple(addresses.split(",")), options.ca, options.credentials and options.credentials.read_text().strip())
    return access, Commands(access.nodes, record, options.credentials, options.ca)
