"""Pure kernels: the encoder and the residual quantizer."""
