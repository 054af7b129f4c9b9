import numpy as np

from coengage.transport.files.protocol import RowQuery, encode_listing


def create_row_request(file, rows):
    return file, RowQuery(encode_listing([file]), np.array([len(rows)], np.uint32).data, np.array(rows, np.uint32).data)
